# A merge dropped a row security policy

**How it showed.** A fork dropped and recreated a function that a policy calls. The merge exited 0, and the policy was gone.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A merge into main dropped with `CASCADE` before it had cut the ties that the source had cut, and then made again what descriptions hold. Policies, grants, publications, rows and positions are in no description.

**Fix.** No drop cascades (`ddl/drops.go`, `land/drops.go`). Each is tried in a savepoint. One that PostgreSQL refuses waits, under another name if its own is wanted, until `Build` has cut the source's ties, and is tried again. If something still depends on it, as this policy does, that is a conflict which names the dependent.

**Test.** `test/bugs/migrations/A-merge-drops-a-row-security-policy`.

**Cost.** A savepoint for each drop, and up to three more readings of main's schema. A merge that relied on the cascade to remove a policy or a publication's column is now refused until that is changed on main.

**What failed.** Dropping everything last was considered and not built: a view that goes must be gone before its column changes type, and a column before the rows land. Waiting alone refused a migration that frees a column through a replaced view and then converts it, so such a view now selects nulls until it gets its new query.
