# An extension that main had in another schema was skipped

**Showed.** A landed function could not find it.

**Found by.** An independent test of migrations (a model's).

**Cause.** The merge ran `CREATE EXTENSION IF NOT EXISTS`.

**Fix.** Another schema is a conflict.

**Test.** `test/bugs/rights/B-a-forks-extension-is-skipped-if-main-has-made-it-in-another-schema`.

**Cost.** None.
