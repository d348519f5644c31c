# A diff hid a .gitignore, and told a limited token hidden names

**How it showed.** With `--exclude gitignored`, a new `.gitignore` of `*` was left out with all that it hid. A token that was limited to a path learnt which names the repository above tracked, by a `.git` file that led there.
A directory that a rollout had given the root's inode number was left out of any diff. And `tine diff rollout tests` failed if only `src/tests` had changed.

**Found by.** Independent tests of merges and of the doors (a model's).

**Cause.** The diff used a merge's tests of what is ignored and of mistaken names, and followed any link. It knew the root by its number.

**Fix.** A `.gitignore` is listed unless its directory is ignored. Below a link that leaves the token's path nothing is ignored. The root is known by its key, and its number is refused elsewhere. A path that exists is never taken for a mistake.

**Later.** A rollout could also give a new file [the number of another of main's](a-rollout-chose-the-inode-number-of-one-of-mains-files.md).

**Test.** `test/bugs/merges/B-a-diff-hides-a-gitignore-*` and `D-a-diff-of-paths-*`, `test/bugs/rights/B-a-diff-tells-a-token-*`; `TestOnlyTheRootHasItsNumber`.

**Cost.** Such a diff now lists the `.gitignore` that a tool puts in its own cache, as pytest does. A limited token's diff lists what is built in a submodule.
