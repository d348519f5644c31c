# A repeated merge cut its source before it followed

**Showed.** While cuts were held up, the repeat of a merge that had landed got no answer.

**Found by.** Whoever traced the waits of the promise checks (a model).

**Cause.** A repeat cut its source and copied it to the target's server before it asked for an earlier attempt. If that takes over three seconds, nobody follows the attempt meanwhile, and it is given up.

**Fix.** A call whose cut has taken 100 ms asks the manifest, and stops cutting if the request is known.

**Test.** `TestARepeatedMergeDoesNotWaitToCutItsSourceAgain` in `test/branching`.

**Cost.** One more entry in the manifest's log for a merge whose cut is slow.
