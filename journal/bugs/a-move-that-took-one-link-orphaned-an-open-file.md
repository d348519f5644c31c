# A move that took away one hard link orphaned an open file

**How it showed.** A rebase or reset removed one of an open file's names. In a default mount, writes then failed with `ESTALE`, and reads showed what the reset had stepped over.

**Found by.** An independent reading of [an earlier fix](an-open-file-followed-the-wrong-half-of-a-parted-link.md) (a model's).

**Cause.** A file whose name has gone is sought among what the branch has written since, and a move writes nothing there. One name that led nowhere made the whole file nameless.

**Fix.** `Tree.Locate` then tries the file's other links. But main may have parted the file and renamed the outer part, which looks the same from the link that is left.
So it follows a link only if no part of the file is anywhere in the tree. Otherwise writes fail as before.

**Tests.** In `test/bugs/files`: `B-an-open-file-keeps-what-a-reset-stepped-over-if-it-has-gained-a-hard-link`, `D-an-open-file-takes-no-write-after-a-rebase-if-main-has-removed-its-other-link` and `A-an-open-file-follows-the-wrong-link-through-a-rebase`.

**Cost.** One scan of the tree's entries, when a move has taken a name from an open file and left it another.
