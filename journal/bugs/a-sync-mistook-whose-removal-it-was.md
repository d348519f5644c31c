# A sync mistook whose removal it was

**How it showed.** A sync that was refused during a rebase let the next bring back a file that another had removed. And after two resets a sync was refused over another's new file, which `--overwrite` then removed.

**Found by.** The promise check, in runs 58 and 59.

**Cause.** A commit whose branch has moved is kept, since a snapshot may have it. Its removals then passed for the checkout's own, though it had never landed. In the second, a removal that had been sent twice and taken back once was still in doubt, though the directory and the shown commits agreed.

**Fix.** A commit notes that it has landed, and only then does its removal explain an absence. A path that the checkout has left absent in all of its commits is left to others, as an untouched file is.

**Test.** `test/bugs/assorted/A-a-sync-that-is-refused-during-a-rebase-lets-the-next-bring-back-a-removed-file` and `A-after-two-resets-a-sync-repeats-a-removal-over-anothers-new-file`.

**Cost.** A sync with a removal writes its state twice.
