# A name that the store could not hold stopped every rescan

**Showed.** Once main had had the key `reports/` in a directory of objects, `tine rescan` failed with "not a clean path", even after the key had been deleted.

**Found by.** An independent test (a model's).

**Cause.** To ask the store what was at such a name gave its refusal. So write-back could not see that the deletion was done, the name's mark stayed, and the rescan failed on it.

**Fix.** Nothing is at a name that the store cannot hold: one that is reserved, unclean or too long. Only writing it is refused, so it counts as diverged while main has it, and still stops a detach.

**Cost.** None.

**Test.** `test/bugs/operating/D-a-folder-marker-stops-*`, `D-one-merged-name-stops-*` and `D-a-name-that-the-store-cannot-hold-*`.
