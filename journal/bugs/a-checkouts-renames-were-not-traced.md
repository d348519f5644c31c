# A checkout's renames were not traced

**How it showed.** Two rollouts renamed one migration differently, one of them in a checkout. Main got both copies, with no conflict.

**Found by.** An independent test of the clients (a model's).

**Cause.** A sync went by path alone. A rename was a new file, and a replacement an edit.

**Fix.** Files are [paired by identity](../checkouts.md#renames), and the commit renames, edits or replaces as the directory did.

**Test.** `test/bugs/files/B-two-renames-of-one-file-both-land-if-one-was-made-in-a-checkout`, `TestACheckoutEndsAsAMountDoes` and `TestARenamedDirectoryTakesNothingUnseenAlong`.

**Cost.** None. A renamed file is no longer uploaded.
