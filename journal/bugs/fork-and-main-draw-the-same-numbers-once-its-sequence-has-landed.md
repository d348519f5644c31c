# A fork and main drew the same numbers once the fork's sequence had landed

**Showed.** A fork made a table with a serial column, landed and took main. It, its later forks and main then all drew 1.

**Found by.** The tester of clients and migrations.

**Cause.** A merge into main makes the sequence anew. A refresh kept the fork's own, and at most moved it up to where main's stood.

**Fix.** A merge into a branch puts main's copy in its place (`rejoined`), and no later merge or revert puts the old one back (`keepStorage`). While the branch had drawn further than main it kept its own, which was [a bug too](fork-that-has-drawn-further-repeats-mains-numbers.md). If main drops a sequence that a merge brought, the branch goes on from the last key that it holds.

**Test.** The script of this name in `test/bugs/migrations`. `B-fork-repeats-its-keys-when-it-goes-over-to-mains-sequence` has the rest.

**Cost.** The branch then has an allowance, as with any of main's sequences. Forks that it had before the refresh keep the old sequence.

**Rejected at first.** Moving main's sequence past the branch's in a refresh. A branch could then use it up without any merge into main.

**Tried afterwards.** It held, on main's server and on a row host, for identity columns, `currval`, children that had drawn further, and main's change from serial to identity. Main's restart or drop [did not](fork-repeats-its-numbers-when-main-restarts-a-sequence-that-the-fork-made.md). The allowance now refuses 3,000 rows in a fork's own `smallserial` table.
