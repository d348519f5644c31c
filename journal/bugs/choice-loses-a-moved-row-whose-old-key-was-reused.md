# A choice of theirs loses a moved row whose old key was used again

**Seen.** A fork changes a row's key to one that main then takes, and inserts another row under the old key. With theirs, the new row replaces the first on main, and no further conflict says so.

**Cause.** The mark of a change of key, `tine_moved`, is on the old key's deletion, and the insert replaces that version. What is left reads as an update of the old key.

**Not fixed.** Every write would have to carry the mark over from the version that it replaces. That was not tried.

**Test.** `test/bugs/merges/B-choice-loses-a-moved-row-whose-old-key-was-reused`, which still fails. A revert brings the row back.
