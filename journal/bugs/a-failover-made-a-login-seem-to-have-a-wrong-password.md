# A failover made a login seem to have a wrong password

**How it showed.** A client of a real database got `28P01`, which no pool repeats, with the name of a role that it had never heard of.

**Found by.** The promise check, in run 84.

**Cause.** Each session gets a role of its own, whose commit waits for no standby. The primary died after that commit, and the node logged in to the next, which lacked the role.

**Fix.** If a login fails and its role is gone, the node begins again with a new one. To wait for a standby would have slowed every login.

**Test.** `TestALoginOutlastsTheLossOfItsRole`.

**Cost.** A query after each failed login.
