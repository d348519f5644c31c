# A repository newer than the prepared branch stopped a rebase

**How it showed.** Once main had cloned another repository and committed there, a winner's rebase was refused with "open HEAD: file does not exist".

**Found by.** An independent test of the clients (a model's).

**Cause.** A made base reads the repository before and after the prepared branch's work. Neither instant had it.

**Fix.** That counts as no change to it.

**Test.** `test/bugs/merges/D-a-winner-cannot-rebase-once-main-commits-in-a-repository-that-is-newer-than-its-prepared-branch`.

**Cost.** None.
