# A refresh failed once main had renamed an enum's label

**Seen.** `invalid input value for enum tine_was_…`, for good.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The merged catalog took main's type, while the columns kept the copy that main had set aside for earlier forks.

**Fix.** `followMain` finds such columns. A domain's is given the new domain. Otherwise the table is copied from the source with the new type, and a table that only the target has is a conflict.

**Test.** The script, and three cases of `TestARefreshLeavesAForkWhole`.

**Cost.** The copy is a conflict if the fork has written to the table. Converting its values in place was not built: labels that trade names would be converted twice in the rows that come from main.

**Tried afterwards.** It held for an enum in a key, under a domain and in a table without a key, and for a composite type's new or renamed attribute. An array of a domain [failed at first](first-write-after-a-refresh-meets-a-domains-old-check.md), which is fixed.
