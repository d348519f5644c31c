# A child got another parent once the key was converted

**Showed.** One side deleted a parent and inserted another under its key, and then changed the key's type or converted its values. The other side's new child landed under the new parent.

**Found by.** Reading.

**Cause.** Marks do not pass to side tables whose key has another type. And parents were compared by the referenced value, which a `USING` changes.

**Fix.** After a change of the key's type, any parent whose values differ counts as another row. So does one whose referenced value the children's writer never had. An edited parent is then a false conflict, which ours settles.
Not covered: a renewal between two changes of the key's type that end in the type that it had.

**Test.** `TestAChildAsksForAParentWhoseKeyIsConverted`, and `TestAChildKeepsItsParentThroughAMigration`, in which an edit with a new type of key now takes ours. `merges/B-a-child-gets-another-parent-if-its-date-became-a-timestamp` no longer edits the parent whose child lands.
