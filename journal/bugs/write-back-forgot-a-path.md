# Write-back forgot a path

**How it showed.** A real object stayed stale for good, while `status` counted nothing as due or diverged. It took a slow upload that failed after main had written the key again, or two restarts during an upload.

**Found by.** An independent test of the operator's tools (a model's).

**Cause.** Main's changes are followed past a slow write, so only its intent or a mark names the path. A failure was left unmarked for a later change that had been passed over already.
The settling of an intent removed it in one commit, and wrote the path in another. So did the clearing of a marked path, between a directory's removal and a file's arrival.

**Fix.** The commit that takes away the last record of an unwritten path leaves a mark that says that it is due. A slow write always marks its failure. A sweep compares main with the ledger, which mends what 0.7.0 has forgotten.
What main moves onto a slow write's path now also stays at its old path meanwhile.

**Test.** `test/bugs/*/B-write-back-forgets-*` and `D-an-object-that-is-moved-onto-a-long-upload-*`; `due_test.go` in `attach`.

**Cost.** One node reads main's index and the ledger at 1,000 paths a second. It makes no call to a store.
