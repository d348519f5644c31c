# Write-back took over a directory that was added outside

**Showed.** A user's private directory got the owner and mode of one that a fork had made under the same name.

**Found by.** An independent test of the operator's tools (a model's).

**Cause.** A path that already has the intended contents is taken for another node's write. Any directory has a directory's contents.

**Fix.** It must have the intended owner and mode too. After a crash it may be half made, and then must be the node's or the intended owner's.

**Test.** `test/bugs/operating/A-write-back-takes-over-a-private-directory-that-was-added-outside`.

**Cost.** None.
