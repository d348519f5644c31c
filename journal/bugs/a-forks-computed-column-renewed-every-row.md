# A fork's computed column renewed every row

**Showed.** A fork edited a parent, added a column with a volatile default, and landed. A sibling's new child of that parent was then a conflict.

**Found by.** An independent test of merges (a model's).

**Cause.** Such a table lands whole: main empties it and inserts its rows again. In main's history that is a renewal of every key.

**Fix.** The landing marks the rows that are the same, as other merges do when they delete and insert one. It does so only where it can read all of the source's marks: for a fork of main that has taken no merge, and has neither truncated the table nor changed its key. Elsewhere the conflict stays.

**Test.** `merges/D-a-child-conflicts-once-a-fork-has-edited-its-parent-and-added-a-computed-column`. `merges/B-a-child-gets-another-parent-behind-a-forks-computed-column` checks that true renewals are still refused.

**Cost.** Such a landing reads the table's history once, and stores a mark for each row until reclaim takes it.
