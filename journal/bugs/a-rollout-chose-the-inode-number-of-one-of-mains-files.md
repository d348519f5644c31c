# A rollout chose the inode number of one of main's files

**How it showed.** By the file door's own calls, a rollout made a file with another's number. After its merge two of main's files had that, so they shared locks and passed for hard links.

**Found by.** An independent test of the doors (a model's).

**Cause.** A merge looked for a number only among what the target had changed, since a fair source has each once.

**Fix.** A merge into main looks among [all of main's numbers](../a-file-keeps-its-identity.md), and gives such a file another. A fork that takes the rollout's files keeps the pair until it lands.

**Cost.** With 100,000 files on main and three busy cores, a node's first merge of a new file took 566 ms in place of 36. The next seven took 32 to 43 ms, against 34 to 68. That is one run of each.
The long read recurs if a file comes back under a number that main has had, as after a revert.

**Test.** `test/bugs/merges/B-a-rollout-chooses-inode-numbers-*`
