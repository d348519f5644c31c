# A concurrent index on main ended a writer on a row host

**Showed.** After `CREATE INDEX CONCURRENTLY` on main, a fork's open transaction that had written the table ended with `57P01`.

**Found by.** Earlier work on row hosts (a model's), which listed it as open.

**Cause.** The host built the index's mirror on the table of versions with a plain `CREATE INDEX`. That waited for the writer, and a branch that holds up the host's DDL for a second is ended.

**Fix.** If the versions cannot be locked in 100 ms, the mirror is left to the work that already builds large tables' indexes concurrently. Reads are right without it, as they are on main's server while one is late.
That work now goes on past an index that fails, since a mirror may be unable to hold some fork's row for as long as the fork lives.

To wait longer for the writer was weighed. Every other fork's writes of the table would queue behind the request.

**Still open.** A drop. A table gets no rows while it has an index that main has dropped, so to wait for the transaction would keep every new fork from that table meanwhile: `D-a-concurrent-drop-of-an-index-ends-a-busy-writer-on-a-row-host`.

**Test.** `test/bugs/scale/D-a-concurrent-index-on-main-ends-a-busy-writer-on-a-row-host` and `TestANewIndexDoesNotWaitForABranchThatIsWriting`.
A merge's locks no longer put a table behind for a new index, so that variant of `TestAnIndexThatWaitsForAMergeHoldsUpOnlyItsTable` now locks the history too. It asserts what it did.

**Cost.** Such a mirror comes up to ten seconds late, or once older snapshots have ended. One that cannot be built is tried each minute, with a warning, and others may then be a minute late. The look for missing indexes reads every table's layout. Not timed.
