# A dead local mount left no mark until it was released

A branch whose local mount had died could have a row and lack the file written before it. Its forks and merges were refused, but a scorer that only read
rows saw that state, and `list`, `status` and `losses` said nothing until somebody ran `tine release`.

A local mount has no lease that could lapse: ownership rests on no clock. But it waits at its desk on the shard's leader, three seconds at a time, so that leader
hears from it for free. It now marks a branch whose owner has neither attended nor committed for six seconds, and is not resting (`owner.Roll`).

The mark is a field of its own, and not one of `Losses`. A fork or merge can be cut only once the mount has answered, and so is whole. As one of `Losses`, a mark
that was half a second late in going would have refused such a merge, and stayed on such a fork for good.

The six seconds cannot be made zero, since silence takes time to tell from an idle mount. A snapshot asks the mount, and so is exact.

Test: `TestABranchIsMarkedWhileItsMountIsSilent`.
