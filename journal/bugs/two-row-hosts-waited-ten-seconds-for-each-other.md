# Two row hosts waited ten seconds for each other

**Showed.** After a migration merged into main, new forks and rebases on both row hosts waited 10 s, with no fault and nothing in the logs.

**Found by.** [Run 48](../promise-checks.md#run-48) of the promise check.

**Cause.** The merge's lock made both hosts' first copy of a table fail. A host whose copy had been interrupted took itself for a new one, and waited for another host to give it the table.
Each chose the other, until `donorWait` ran out. The first guesses, a `deadlock_timeout` of 10 s and a silent loop of retries, were wrong.

It repeats by hand with two hosts: make two tables in one transaction, the first with a `regclass` that hosts refuse. A new fork's first read took 11 s, and 1 s without that table or with the fix.

**Fix.** A host that is in service is offered no donor, so none is both giver and taker. Nor does a healthy host wait for one that has just frozen.

**Test.** `TestAHostInServiceWaitsForNoOther`. The steps above differ only in their time, which no test asserts.

**Cost.** Such a host reads the table from main, as it would have at its first attempt.
