# A merge gave two files one inode number

**Showed.** `cp` called two different files the same.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A landed file's number followed from its number in the source and its path, so a second merge made it again after main had renamed the first.

**Fix.** The number has a random part, and the rest shows where it came from. A later merge keeps it only if it is replacing that very file.

**Test.** `test/bugs/files/B-merge-gives-two-files-one-inode-number`

**Cost.** None.

**What is left, or did not work.** Pairs that 0.4.0 has made stay until one is copied anew.

**Tried afterwards.** Three rounds of renaming on main and merging again, then a rename and a hard link in the fork. Only the two links shared a number.
