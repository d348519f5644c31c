# A diff listed a parent's rows with no key as the fork's

**Seen.** A parent's row reached its fork a second time through main. The fork's diff against the parent listed it as added.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Main's ledger has no origins, so a merge cancels what comes back. A diff's plan lacked `MainHad` and `MainHas`, which say what that is.

**Fix.** It has them, and the diff cancels against its base as a merge does against its target.

**Test.** `test/bugs/merges/B-diff-lists-a-parents-keyless-rows-as-the-forks`.

**Cost.** None.
