# Starting over deleted the only copy of a file that was being renamed

**How it showed.** By reading: during a rename the contents were only under `.tine/`, which starting over deletes.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Write-back removed every old path before it wrote any new one, and even if that then failed.

**Fix.** It first removes only what is in the way, then writes free paths, then replaces, and removes the rest last. A write to a free path that fails is recorded, and the path that has those contents stays until it succeeds.

**Test.** `TestMovedContentsStayUntilTheirNewPathHasThem`

**Cost.** A rename needs room for both names for a moment. Where two paths swap, or the old one is in the way of the new, one file is still only under `.tine/` for a moment.

**Tried afterwards.** Swaps and rotations of files, of directories, of a file with a directory and of hard links, and a revert, all reached the real tree. [The gap](files-that-swap-names-leave-one-at-no-real-path-for-a-moment.md) is real.
