# `--exclude gitignored` left out tracked files

**How it showed.** Commits landed without their files: those of a submodule in an ignored directory, and one that was ignored at an earlier merge.

**Found by.** An independent test of merges (a model's).

**Cause.** An ignored directory was never searched for a repository. And `git add` does not write the file, so it was not offered again.

**Fix.** A submodule begins a scope of its own. A merge that brings an index also offers what that has begun to track.

**Test.** `test/bugs/merges/B-excluding-gitignored-leaves-out-a-submodules-tracked-files`, `test/bugs/merges/B-a-file-that-git-now-tracks-*`

**Cost.** A branch's later merges that bring an index read two.
