# A sync brought back a removed file under a new name

**How it showed.** A checkout renamed a file or its directory, and another client removed that file. The sync succeeded, and the branch had it again.

**Found by.** An independent test of git under real use (a model's).

**Cause.** Both sides had nothing at the old path, which passed for agreement.

**Fix.** It is a conflict unless the branch has the new name too.

**Test.** `test/bugs/assorted/A-a-sync-brings-back-a-file-that-another-removed-from-a-directory-that-the-checkout-renamed`.

**Cost.** None.
