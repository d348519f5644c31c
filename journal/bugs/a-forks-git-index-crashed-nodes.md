# A fork's git index crashed every node that merged it

**How it showed.** An index that ended in zeros, or that had the name `/b`, overflowed the stack of the node that merged its fork. The client then took the call to each other node.

**Found by.** An independent test of the doors (a model's).

**Cause.** The parser took any name. An empty one passed for a submodule at the root, whose index had it again. An absolute one never led up to `.`.

**Fix.** Names are checked where they are parsed: in an index, a tree and `packed-refs`. An index with an empty, repeated or misplaced name is damaged. An entry that can name no file tracks nothing, and keeps the repository from being joined.
A working tree is visited once, however many indexes name it, and the merging of bases has a depth. Names that are not UTF-8 are valid, and so now get the guard of uncommitted work like any other.

**Test.** `test/bugs/scale/A-a-git-index-*`, and `hostile_test.go` in `gitrepo`, which spoils indexes and trees and then gives them good checksums.

**Cost.** One more pass over an index's names.
