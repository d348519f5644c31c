# A merge of swapped index names forgot CLUSTER ON

**Showed.** A fork swapped the names of two indexes. Main got both, but its table was no longer marked for `CLUSTER` on either.

**Found by.** Earlier testing of merges, whose notes name no role.

**Cause.** An index counted as renamed only if its old name was gone and its new one unused. So both seemed redefined, and were made again.

**Fix.** A name that has another definition now counts as free, and such renames go by way of a spare name (`dropParts`). Comments are compared with those of the part that stays, whatever it was called.

**Test.** The script of this name in `test/bugs/migrations`.

**Cost.** None.

**Tried afterwards.** Swaps with comments, with a foreign key on one index, of two unique constraints and of a partitioned table's indexes, and an index that takes a dropped one's name, each with its revert. All held.
