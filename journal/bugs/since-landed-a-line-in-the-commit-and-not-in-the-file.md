# `--since` landed a line in the commit and not in the file

**How it showed.** A prepared branch had an uncommitted edit. In its second round a winner committed that with its own. Main got it in `HEAD` only, and showed a removal that nobody had made.

**Found by.** An independent test of the queue's recipe (a model's).

**Cause.** After a rebase the base is main's file plus the prepared edit. Main lacks that edit, and so seemed to have taken it out.

**Fix.** The first took the prepared edit out of the file's made base. A second such test found three other ways in: the edit was staged, main had an edit of its own there, or the base was not a made one. One more rebase then took the line from the winner too. So the rule is now that of any layer: where `--since` leaves out a change to a file, the target first gets those of the base's edits that land in the layer below.

**Test.** `test/bugs/merges/B-since-lands-a-*line-*`, `A-a-rebase-takes-a-prepared-line-from-the-winner-that-committed-it`, and the seeded `B-winners-that-land-since-a-prepared-branch-keep-gits-layers-in-order`.

**Cost.** With `--since`, three more reads and two more joins for a file that has uncommitted edits.
