# A sequence that moved during a backup was on no server after the restore

**How it showed.** A branch's first connection, between the copies of main and of its parent's host, moved the parent's sequence to main's server. After the restore neither had it.

**Found by.** The tester of the operator's tools.

**Cause.** The move writes nothing to the manifest, so the freeze did not hold it. Copied in the other order, both servers would have had the sequence, and could have repeated numbers.

**Fix.** The move passes an empty command through the manifest, which waits for a backup to end: before the host stops drawing, and again before it forgets the sequence (`follow/surrender.go`). Any mix of copies is then a move that was interrupted.

**Test.** `test/bugs/operating/B-a-sequence-that-moves-during-a-backup-is-on-no-server-after-the-restore`

**Cost.** Two Raft writes for each move. Such a first connection waits for a backup.

**Tried afterwards.** It held in [three restores](a-label-added-during-a-backup-stalls-the-restored-row-host.md), in each of which the first connection gave up during the backup.
