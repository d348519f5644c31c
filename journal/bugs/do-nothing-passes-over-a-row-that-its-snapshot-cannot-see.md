# `DO NOTHING` passed over a row that its snapshot could not see

**Showed.** Get-or-create under `REPEATABLE READ` or `SERIALIZABLE` neither made nor found the row, and committed.

**Found by.** The tester of the clients and connectors.

**Cause.** The rival was sought among all that had committed, and never in the snapshot.

**Fix.** It is `40001` if the snapshot has none.

**Test.** The script of this name in `test/bugs`.

**Cost.** A further probe for each skipped row, at those levels.

**Tried afterwards.** Duplicates within a statement, a `WITH` or a function, and an exclusion constraint, at both levels: no false `40001`. It held under six sessions' load too.
