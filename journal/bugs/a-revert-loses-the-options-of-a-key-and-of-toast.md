# A revert lost the options of a key's index and of TOAST

**Showed.** A table that came back lacked its key's `fillfactor` and its `toast.*` options.

**Found by.** An independent trial as a user (a model's).

**Cause.** Neither is in the table's own options or the constraint's definition, which were all that was described.

**Fix.** Both are among the table's trimmings.

**Test.** `B-a-reverted-drop-loses-the-options-of-a-tables-key-and-toast`.

**Cost.** None. A table that was dropped before the upgrade still comes back without them.
