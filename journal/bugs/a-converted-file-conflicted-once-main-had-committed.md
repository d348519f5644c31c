# A file that git converts conflicted once main had committed

**How it showed.** A fork inherited main's edit of a file with `$Id$`, and added its own. Once main had committed, `--combine` refused the file.

**Found by.** An independent reading of the fix that brought it in (a model's).

**Cause.** Such a file differs from its blob in more than the edit, so nothing was trusted to tell whether the fork had kept that.

**Fix.** Where the target is clean, all of its work lies between two blobs. If a join of that work changes nothing in the source's file, the source has it.

**Test.** `test/bugs/merges/D-an-edit-of-a-file-that-git-converts-conflicts-once-main-commits-what-it-inherited`.

**Cost.** One join of such a file.
