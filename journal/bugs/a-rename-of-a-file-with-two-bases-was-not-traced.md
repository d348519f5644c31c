# A rename of a file with two bases was not traced

**How it showed.** Two branches each saved a file anew, took each other's work with theirs, and one then renamed the file. That landed with no conflict where the other had removed it. Where it had not, theirs at the old path left the file under both names.

**Found by.** A replay of run 60's web 440, made to check a change to the promise check's judge (a model's).

**Cause.** After a criss-cross a key has two bases. Renames were traced only from the first, which was the target's version.

**Fix.** The tracer knows the file by either.

**Test.** `merges/B-a-rename-of-a-file-with-two-bases-is-not-traced`

**Cost.** Theirs at the old path may need a second choice, at the new one.
