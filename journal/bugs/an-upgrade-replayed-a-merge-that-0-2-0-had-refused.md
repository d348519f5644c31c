# An upgrade replayed a merge that 0.2.0 had refused

**How it showed.** After a crash of 0.1.0 or 0.2.0 and an upgrade, a landed merge left main's log, and a sibling was taken to have work that it never got.

**Found by.** An independent test of upgrades (a model's).

**Cause.** Those releases merged only into ancestors, and refused any other target as they applied the command. The replay accepted it, and gave it the next merge's id.

**Fix.** Such a command is known by the fields that it lacks, and is refused again. Every other refusal in 0.2.0's manifest was read, and still stands.
The advice was not to start on such a log at all. But then what a release stored would not open.

**Test.** `test/bugs/operating/A-an-upgrade-after-a-crash-replays-a-merge-that-0-2-0-refused`.
