# A lent extension's functions stayed closed

**Showed.** If main keeps new functions from `PUBLIC`, a fork could not call those of an extension that it had created.

**Found by.** An independent test (a model's).

**Cause.** Their copies relied on the default right.

**Fix.** They are opened as generated functions are, and an upgrade opens earlier ones.

**Test.** `test/bugs/*/D-a-forks-extension-cannot-be-called-if-main-keeps-new-functions-from-public`.

**Cost.** None.
