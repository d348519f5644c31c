# Theirs made a branch forget that its row was another

**Showed.** A branch deleted a row and inserted another under its key, and kept that by a choice of theirs. `--combine` then joined it with a third branch's edit of the old row.

**Found by.** Reading the fix for changed keys (a model's), and then a test.

**Cause.** A choice stores a copy of the kept row, and that had only two of the three marks.

**Fix.** It has all three.

**Test.** `TestARowThatTookAnothersKeyIsNotJoined/before_a_choice`.

**Cost.** None.
