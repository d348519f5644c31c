# A git index of a megabyte took gigabytes in a merge

**Showed.** The node reached 2 GB while it compared two indexes.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** In version 4 each name repeats a prefix of the one before, and the decoder spells them all out.

**Fix.** The names' lengths are added up first. An index with one longer than a path, or 128 MiB of them, is not parsed, and so conflicts as a plain file.

**Test.** `test/bugs/guards/C-git-index-of-one-megabyte-takes-gigabytes-in-a-merge`.

**Cost.** One more pass over such an index.
