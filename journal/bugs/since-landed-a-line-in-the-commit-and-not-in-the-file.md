# `--since` landed a line in the commit and not in the file

**How it showed.** A prepared branch had an uncommitted edit. In its second round a winner committed that with its own. Main got it in `HEAD` only, and showed a removal that nobody had made.

**Found by.** An independent test of the queue's recipe (a model's).

**Cause.** After a rebase the base is main's file plus the prepared edit. Main lacks that edit, and so seemed to have taken it out.

**Fix.** If the source has staged all of that edit, and the merged index has it, the file's base goes without it. A source that has staged only part of it, or rewritten it, was not tried.

**Test.** `test/bugs/merges/B-since-lands-a-committed-line-in-head-and-not-in-the-file`.

**Cost.** Up to three more joins for a file that the prepared branch has edited.
