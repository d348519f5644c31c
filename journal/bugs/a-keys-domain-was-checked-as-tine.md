# A key's domain was checked as Tine

**Showed.** Any merge of a row whose key is a composite or range of a domain ran that domain's check as a superuser.

**Found by.** An independent test (a model's).

**Cause.** Tine records what landed by casting keys from text, with its own rights.

**Fix.** A refusal only: such a merge is a conflict unless the checks are pure. To land it, the keys would have to be read in the owner's cell.

**Test.** `test/bugs/rights/A-a-merge-casts-a-key-from-text-and-runs-a-domains-check-as-a-superuser`.

**Cost.** A query for each key column of a type of the user's.
