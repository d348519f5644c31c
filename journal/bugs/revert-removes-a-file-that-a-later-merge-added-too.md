# A revert removed a file that a later merge had added too

- **Seen.** Two forks added the same file, and reverting the first deleted it.
- **Cause.** Equal contents landed no version, and a revert passed over a later version with equal contents.
- **Fix.** Equal contents now land a version, with the target's entry. One that a later merge wrote is a conflict for a revert.
- **Test.** `test/bugs/merges/A-revert-removes-a-file-that-a-later-merge-added-too`
- **Cost.** A later edit of that object by a branch that has not seen the second merge is a conflict.

**Found by.** The search of 0.4.0 that made the list of known bugs.
