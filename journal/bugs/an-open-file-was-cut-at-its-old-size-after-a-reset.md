# An open file was cut at its old size after a reset had returned

**How it showed.** In a default mount, the first read after a reset or rebase gave the new contents up to the old size.

**Found by.** An independent test of the mounts (a model's).

**Cause.** A merge [waits for mounts](../announcing-edits.md) to give their kernels the new sizes. A move did not.

**Fix.** A move has the old branch's live followers follow the new one, and its caller waits for them once it has settled. They cannot read the new branch before that.

**Tests.** `TestAResetWaitsForAnOpenFilesNewSize`, `test/bugs/files/B-an-open-file-is-cut-at-its-old-size-after-a-reset-has-returned`

**Cost.** Three more calls for each move, and four commits for each mount with open files. A mount that has just fallen silent costs one term, 8 s. One that is still at work is waited for.
