# --combine refused a winner's second landing after --since

**Showed.** A merge with `--since` joined one row on top of a change that it left out. Later merges with `--combine` then joined no row of that table which it had landed.

**Found by.** The tester of the fixes to merges. It came with [the fix for a declined base](combine-after-an-exclusion-lets-a-refresh-undo-what-was-left-out.md).

**Cause.** Such a join leaves a gap over the whole table, and the target's gaps had begun to count against a base.

**Fix.** The gap has digests of the joined rows' keys, and counts against the bases of only those (`land/unshared.go`).

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** A gap has one more field. It still covers the whole table past 256 such rows, once the key's columns change, and for a key that is not of integers, UUIDs or plain text, which may be spelt in two ways.

**What was given up.** Looking in the target's history for the base's version. Reclaim takes that as soon as it is overwritten.

**Tried afterwards.** It held. The row that was joined on top of what was left out stayed a conflict in both directions, also after main renamed the key, and the ancestor still landed later. A refresh with `--combine` still refuses to join the other row.
