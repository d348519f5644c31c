# A refresh after a partition key's rename broke the fork's catalogs

**Seen.** After the refresh, each read of the catalogs failed with `0A000`.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The merged table kept the target's `PartitionBy`, which no piece covers. Nor does any cover a partition's constraint or list of columns.

**Fix.** `routing` merges those. Where both sides have added partitions beside a default one, its constraint is now both of theirs. A partition that was made under the key's old name is a conflict.

**Test.** The script, and three cases of `TestARefreshLeavesAForkWhole`.

**Cost.** That conflict has no side to take; the merge into main is not affected.
