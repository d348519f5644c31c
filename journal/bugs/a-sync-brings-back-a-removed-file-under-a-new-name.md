# A sync brought back a removed file under a new name

**How it showed.** A checkout renamed a file or its directory, and another client removed that file. The sync succeeded, and the branch had it again.

**Found by.** An independent test of git under real use (a model's).

**Cause.** Both sides had nothing at the old path, which passed for agreement.

**Fix.** It is a conflict unless the branch has the new name too. A reader found the same after a reset, and the mirror image: a removal here against a rename in the branch. The branch is now asked where that file is. It finds renames that were made in it, and not one of main's that a rebase has brought.

**Test.** `test/bugs/assorted/A-a-sync-brings-back-a-file-that-another-removed-from-a-directory-that-the-checkout-renamed`.

**Cost.** None.
