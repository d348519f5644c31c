# A reverted change of key made earlier forks' children conflict

**Showed.** A merge changed a customer's key and was reverted, and main edited that customer. An earlier fork's new order then conflicted, and `--combine` did not join the row. No release had this.

**Found by.** A test of the fix for changed keys (a model's).

**Cause.** The merge and its revert each marked the key, and any unseen mark meant another row.

**Fix.** The two [cancel](../rows-and-their-keys.md#reverts) for a side that has had neither.

**Test.** `D-a-reverted-change-of-key-makes-earlier-forks-children-conflict`, `TestARevertedChangeOfKeyCountsOnlyForThoseWhoHadIt`.

**Cost.** A revert on main stores one more row for each marked key.
