# A diff took `NULL` for JSON's null

**Showed.** A diff against a snapshot missed that change, and one of an array's bounds.

**Found by.** An independent test of the operator's tools (a model's).

**Cause.** Rows were compared by their JSON.

**Fix.** Columns of one type on both sides are compared by their text too.

**Test.** `B-a-diff-against-a-snapshot-misses-a-change-from-null-to-json-null`.

**Cost.** A digest for each row compared.
