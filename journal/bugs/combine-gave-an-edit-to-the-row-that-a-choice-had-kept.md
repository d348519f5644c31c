# `--combine` gave an edit to the row that a choice had kept

**Showed.** Two sides each inserted a row with one key, and the target kept its own with theirs. The loser's next edit was joined to the winner's row, in either direction.

**Found by.** `TestRandomTrees`, on new seeds from 7001.

**Cause.** [The earlier fix](combine-gave-an-edit-to-the-row-that-a-choice-had-put-in-its-place.md) noted only a choice of ours. Theirs too puts the rejected row in the key's past, where it can be a base.

**Fix.** Either choice between rows of different births is noted.

**Test.** `merges/B-combine-gives-an-edit-to-the-row-that-a-choice-kept-in-its-place`.

**Cost.** None. A choice that an earlier release made is not noted.
