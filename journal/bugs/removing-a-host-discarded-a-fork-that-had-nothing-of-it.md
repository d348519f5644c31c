# Removing a host discarded a fork that had nothing of it

**How it showed.** A fork's parent took a table from another host after the fork was made. `host remove --discard` of that host discarded the fork too.

**Found by.** The tester of the core.

**Cause.** A branch's list of those it borrows from had no dates, so all its forks were taken to share every loan.

**Fix.** Each new loan records the first id that a later fork can have, and only such forks inherit it. A discarded parent stops keeping a departing host's branches once nothing that needs them is served or named by a merge. Loans that 0.4.0 recorded have no date, and still count for every fork.

**Test.** `test/bugs/core/A-removing-a-host-discards-a-fork-that-has-nothing-of-it`.

**Cost.** One more field in a branch's record, in format 5 of the manifest.

**Tried afterwards.** Its case failed before the fix, and passed with it on a busy machine. Earlier forks on two other hosts, a snapshot and their forks kept their tables, rows and sequences through a removal, also with `--lost`, a node's restart, merges, a revert and an export. A later fork, and one that had merged the parent since, were discarded. It missed a relative: a branch that merged a sibling before that sibling borrowed from the host was still discarded.
