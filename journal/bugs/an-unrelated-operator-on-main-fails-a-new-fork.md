# An unrelated operator on main failed a new fork

**How it showed.** An INSERT in a transaction failed with 42704. It failed `TestSerializableBranchesDoNotFailEachOther` now and then.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The hidden result of a write, its key cast to text, checked all of main's operators and casts. An INSERT has no savepoint, so it could not be translated again.

**Fix.** A check covers only what could displace its node: casts between PostgreSQL's own types, or all casts and the operators with PostgreSQL's names, or everything. Statements with the two wider checks, and those that read views, run in a savepoint.

**Test.** `test/bugs/sql/D-an-unrelated-operator-on-main-fails-a-new-fork`

**Cost.** Those savepoints.

**What failed.** A savepoint alone would not have done: under a snapshot, the check raises 40001 for any later operator.
