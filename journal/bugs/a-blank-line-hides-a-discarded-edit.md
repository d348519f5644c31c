# A blank line hid that an edit had been discarded

**How it showed.** A fork ran `git reset --hard` over an engineer's uncommitted function, and added one of its own. Both had a blank line, and the merge removed the engineer's with no conflict. Conversely, a fork could not edit a line of its own once main had committed it.

**Found by.** An independent test of git under real use (a model's).

**Cause.** Whether a side still had a change was judged by how often each line occurred in the whole file.

**Fix.** It is judged by place, from the lines that have a word and are new to the file. A source may rewrite what it wrote itself.

A first try took a side that kept under half of them to have discarded all. A reader showed that what it kept then passed for new work, and its deletions were lost (`A-combine-drops-a-forks-removal-of-most-of-the-lines-that-main-has-since-committed`).

**Test.** `test/bugs/merges/A-combine-loses-mains-edit-that-a-fork-discarded-if-each-adds-a-blank-line` and `D-a-fork-cannot-edit-a-line-that-it-added-once-main-has-committed-that`.

**Cost.** Three diffs in place of three counts, for a file with inherited work.
