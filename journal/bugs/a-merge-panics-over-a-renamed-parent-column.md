# A merge panicked over a renamed column of a new foreign key

**Showed.** Main had renamed the column to which a fork's new key refers. The merge gave no answer.

**Found by.** An independent check of clients' records against the promises (a model's).

**Cause.** The check of the key ahead of the lock looked the column up by its old name.

**Fix.** Such a key is left to PostgreSQL, whose refusal is a conflict.

**Test.** `D-a-merge-panics-if-main-has-renamed-the-column-of-a-forks-new-foreign-key`.

**Cost.** None.
