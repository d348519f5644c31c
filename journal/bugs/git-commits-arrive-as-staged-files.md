# Git commits arrive as staged files

**Showed.** A fork committed on a git branch of its own, and landed with `--combine`. Its next refresh left its `HEAD` behind, and main's commits showed as staged files. The same happened without the flag.

**Cause.** A join takes in what the source's files mean, and not the files. Afterwards the sides spell one state differently: another `HEAD`, other refs packed. When only one side then changed, its files landed as they were, beside files that gave them another meaning.

**Fix.** Before a git directory lands file by file, the refs that it would then have are read and compared with the three-way merge of refs (`gitrepo/plain.go`). If they differ it is joined. Without `--combine` that may only fast-forward. Each side stays on its branch unless the source has written `HEAD`.

**Not chosen.** Joining whenever the two `HEAD`s differ passes the first history. But it moves the fork to main's branch, which no pull does, and misses plain merges and packed refs.

**Test.** `TestEachSideStaysOnItsGitBranch`, and `TestRandomHistoriesEndAsWithGitPull`, in which each branch has a twin on disk that runs `git pull`.

**Cost.** A plain merge that writes in a git directory reads its refs on each side.
