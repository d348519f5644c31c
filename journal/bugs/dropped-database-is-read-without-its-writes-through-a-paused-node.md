# A dropped database was read without its writes

**Showed.** After `DROP DATABASE … WITH (FORCE)`, sessions on a node that had been paused read a row as it was before their own update.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Reads skip the fence while their node's count of discards is current. That count was of ids without a name, so it rose when a database was made, and not when it was dropped.

**Fix.** The count is of ids that are not live.

**Test.** `test/bugs/core/B-dropped-database-is-read-without-its-writes-through-a-paused-node`.

**Cost.** After the upgrade, reads check the fence until there have been as many discards as there were live databases.

**Not done, or wrong at first.** A stored counter was the first idea. Copies that replay one log under two releases would have disagreed on it, so the count is derived from the records.
