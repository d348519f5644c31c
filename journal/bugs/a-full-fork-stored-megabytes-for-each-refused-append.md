# A full fork stored megabytes for each refused append

**Showed.** A fork that may write 3 MB put 2 MB in the store for each append of 11 bytes that it was refused.

**Found by.** An independent test (a model's).

**Cause.** An edit of a file with many extents copies some into one. That came before the commit that refuses, and was not counted in the branch's intake.

**Fix.** `Compact` first says what it would store. That is refused if the branch has no room for it, and otherwise counted in its intake.

**Test.** `test/bugs/scale/C-a-fork-at-its-limit-stores-megabytes-for-each-append-that-is-refused`.

**Cost.** In a branch with a limit, one call to its shard's leader for each such copy.
