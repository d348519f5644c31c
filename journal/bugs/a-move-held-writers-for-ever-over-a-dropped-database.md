# A move held writers for ever over a dropped database

**Found by** an independent test (a model's), with a loop of `CREATE DATABASE` and `DROP DATABASE` beside drains.

**Cause.** A relocation listed the branch's databases when it began, and copied them all at its end, while it held the writers. If one had been dropped and forgotten meanwhile, its tables could not be made on the new host. That error counts as busy, so the copy was repeated without end.

**Fix.** The last step copies only the cuts that the manifest has kept for the move, which reclaim cannot take. A copy of a branch that the manifest has forgotten fails as discarded.
Work under a hold still has no deadline of its own.

**Test.** `scale/C-a-move-holds-a-branchs-writers-for-ever-if-it-has-just-dropped-a-database`. It is a race, which it loses in most runs without the fix.
