# No merge landed a row that an `hstore` keys

**How it showed.** The merge failed with `42883`.

**Found by.** An independent test (a model's).

**Cause.** A search by key asks for a range, and took `>=` and `<=` to lie beside the type's `=`. Those of `hstore` have other names.

**Fix.** A key of an extension's type, other than `citext`, is searched by its equality alone.

**Cost.** The planner may then choose another index. That was not measured.

**Test.** `D-no-merge-lands-a-row-of-a-table-that-an-hstore-keys`.
