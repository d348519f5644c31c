# Installing the branch role met another change

**Showed.** A server's first session failed with "installing the branch role: tuple concurrently updated".

**Found by.** CI, once, in `TestKeysDifferAndLieAboveAllThatABranchSees`. That run was not reproduced.

**Cause.** The installation grants on the database and on some of Tine's objects. A `GRANT` takes no lock, and fails if another transaction has changed that catalog row meanwhile. Which row it was is not known.

**Fix.** The installation is one transaction, and is tried again on that error, up to ten times.

**Test.** `TestTheBranchRoleIsInstalledBesideAnothersGrant` holds a grant on the database open, and gets the same error without the fix.
