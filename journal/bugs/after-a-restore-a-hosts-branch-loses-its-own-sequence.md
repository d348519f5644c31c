# After a restore, a row host's branch lost its own sequence

**How it showed.** A fork on a row host made a table with a serial key, and its child on another host used it. After an idle backup and a restore, every insert in both failed with "the sequence no longer exists on main".

**Found by.** The tester of the operator's tools.

**Cause.** A restored host forgets all that it has borrowed. Main's own sequences come back with its copy of main, but those that main's server keeps for branches are borrowed only when a mirror is made.

**Fix.** The transaction that forgets them borrows those again (`follow/enlist.go`).

**Test.** `test/bugs/operating/B-after-a-restore-a-hosts-branch-loses-its-own-sequence`

**Cost.** None.

**Tried afterwards.** It held in [three restores](a-label-added-during-a-backup-stalls-the-restored-row-host.md), also for an identity, a descending sequence, and one whose maker was discarded.
