# A mapping past `--max-bytes` left a branch that could not be read, forked or reset

**How it showed.** A program filled a mapped file of 40 MB in a branch that may write 10. The branch stayed `owned` until it was released.

**Found by.** An independent test of the clients (a model's).

**Cause.** Pages that the kernel wrote back were spared the check for room, along with the wait for a backlog. So the mount took a batch that the branch refused for good.

**Fix.** They are checked too. They may use a quarter of the overdraft, which leaves as much for removals. One that is refused fails the file's next `msync` or `fsync`, and `tine sync` until a reset.

**Test.** `test/bugs/files/C-a-mapping-past-max-bytes-leaves-a-branch-that-cannot-be-read-forked-or-reset`

**Cost.** Under `--max-bytes`, a mapping's pages wait for a commit as often as other writes do.
