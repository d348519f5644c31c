# A choice that removed one hard link gave two files one inode number

**How it showed.** Ours removed one name of a file of the target's, which the source had renamed and edited. Afterwards `mv` took the two for one file.

**Found by.** The tester of the core.

**Cause.** The number counted as freed, although the remaining name landed again with it.

**Fix.** A file that keeps a number at its own path keeps it alone (`tree/merge.go`).

**Test.** `test/bugs/merges/B-a-choice-that-removes-one-hard-link-gives-two-files-one-inode-number`

**Cost.** None.

**Tried afterwards.** In 40 random webs of trees with hard links and choices, with 689 merges and 104 reverts, every link count and inode number was right.
