# Landings left a repository without objects that it needs

**How it showed.** After a fork's `git fetch --unshallow` was combined, `git log` failed in main. A fetch in a partial clone broke `git gc` there. An older stash landed without its commits, after a merge that had left out `.git`.

**Found by.** An independent test of git under real use (a model's).

**Cause.** A join brings objects only as far as those that the target has. That is wrong once `shallow` or `alternates` no longer excuses the rest, or if a promisor pack is unpacked. And a merge file by file brought what refs name, and not what logs do.

**Fix.** A change to either file is a conflict on the repository. A promisor pack lands whole. A log that lands brings its commits.

**Test.** `test/bugs/merges/A-combining-a-fork-that-ran-git-fetch-unshallow-corrupts-mains-repository`, `test/bugs/merges/B-combining-a-fetch-in-a-partial-clone-leaves-a-broken-repository`, `test/bugs/merges/B-a-stash-lands-without-its-objects-after-a-merge-that-left-out-dot-git`.

**Cost.** None.
