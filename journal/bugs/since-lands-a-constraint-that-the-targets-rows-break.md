# --since landed a constraint that the target's rows break

**Seen.** A unique constraint landed in a fresh trial over a duplicate whose deletion `--since` had left out.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A branch's rows were validated only if it had written some.

**Fix.** They are validated whenever they may differ from the source's (`anyDiffers`): also after `--since`, an exclusion or a choice, in this merge or an earlier one.

**Test.** `test/bugs/merges/B-since-lands-a-constraint-that-the-targets-rows-break`.

**Cost.** Those merges read the table, and are refused if the new constraint calls a user's function.
