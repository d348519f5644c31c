# A repeated detach wiped the next cluster

**How it showed.** `tine detach` on the old nodes deleted the new cluster's `.tine/` and schemas.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Neither the purge nor the uninstall checked whose they were.

**Fix.** A purge needs the [owner record](second-cluster-on-the-same-stores-deletes-the-firsts-writes.md) to name this cluster, and removes it last. The uninstall checks `tine.state.owner` under the install lock, except for `tine abandon`.

**Test.** `test/bugs/operating/A-repeated-detach-wipes-the-next-cluster`

**Cost.** A detach that an earlier release left half purged has no owner record, so its `.tine/` must be deleted by hand.
