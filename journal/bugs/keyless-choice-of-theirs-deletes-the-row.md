# A choice of theirs landed half of an update

**Seen.** A fork's update of a row with no key broke a foreign key. With theirs, main's row was deleted. So was a keyed row whose key the fork had changed to one that main took.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Either update is stored as a removal and an addition, and the choice left out only the addition.

**Fix.** Whatever may be the other half is a further conflict (`land/choices.go`). Without a key that is one conflict for the table: theirs leaves all of the source's changes to it out, and ours lands the rest.
With a key it is one for each row. A branch now marks a deletion that comes of a change of key (`tine_moved` in `tine_extra`), and merges between branches carry the mark.
Main's history and 0.4.0's versions have none, so there the halves must share a transaction and their other values.

**Test.** The script, and `TestAChoiceTakesNoHalfOfAnUpdate`.

**Cost.** Such a merge takes one more round of choices. Pairing a ledger's entries by transaction was not built: a row that is updated twice has its halves in different ones.

**Tried afterwards.** A key that is moved and then used again [still loses its row](choice-loses-a-moved-row-whose-old-key-was-reused.md).
