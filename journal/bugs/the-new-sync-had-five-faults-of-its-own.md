# The new sync had five faults of its own

**How it showed.** None was released. After a reset to a snapshot of main that had the checkout's work, a sync left out an undo of that work. Touching a hard link parted it. And three syncs were refused that 0.6.0 made: of a directory that was rotated while another client had a file in it, of a touched file whose directory another had removed, and of an old state after a rebase.

**Found by.** An independent reader of the fixes (a model's).

**Cause.** A commit with no postmark was taken to have left nothing, though its contents can arrive by way of main. The others took a time, or a directory's identity, for more of a change than it is.

**Fix.** The paths of commits that the branch does not show are looked at. A time alone parts no link, and gives way before directories are judged. A directory with unseen files has its entries moved one by one. An old state's path gives way to a later change, unless the last move was a reset.

**Test.** In `test/bugs/files`, `A-a-sync-leaves-out-an-undo-after-a-reset-to-main-that-has-its-work`, `B-touching-a-hard-link-in-a-checkout-parts-it-on-main` and the two `B-a-sync-is-refused-*`. In `test/bugs/operating`, `B-a-checkout-of-0-6-0-sends-its-landed-edit-again-after-a-rebase`.

**Cost.** After a reset, one call for each path that it took back.
