# A reset left stepped-over directories in a local mount

**How it showed.** After `rm -r dist; mkdir dist` or `mv dist.new dist`, and a reset within a second, the mount kept its own `dist`. A write there was accepted and then refused by the branch, so nothing more could be sent.

**Found by.** An independent test of the mounts (a model's).

**Cause.** The mount compares only directories that may differ. It took those from the door, which goes by path, and from the marks that say whose attributes must be sent. A directory that was made or moved has no such mark.

**Fix.** All that is listed at or below a path of an unsent change of names is compared. The journal has those changes, so an heir does the same.

The same oversight left out a file whose removal was unsent and that was still open. It kept drafts that would never land, and got no copy of its contents. It is now treated as one that the reset removed.

**Test.** `TestAResetUndoesWhatALocalMountHasNotSent`, `TestARemovedFileKeepsItsUnsentWritesThroughAReset`, `test/bugs/files/B-a-reset-leaves-a*-in-a-local-mount` and `C-a-local-mount-can-send-nothing-after-a-reset-over-a-swapped-directory`

**Cost.** A reset lists each directory that was made or moved in the last second.
