# Detach discarded a fork's other database

**How it showed.** Rows in a database that a fork had created went without `--discard`.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Unmerged work was judged by a dry run of a merge, which covers only the first database.

**Fix.** A branch that has another database stops a detach.

**Test.** `test/bugs/operating/A-detach-discards-a-forks-other-database`

**Cost.** Nothing.
