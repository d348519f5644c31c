# A test took any wait for the one that it had set up

**Showed.** `TestInstallLetsTheApplicationPass` took a cut while the installation waited for a table, and got "schema tine does not exist".

**Found by.** CI, once, on PostgreSQL 15.

**Cause.** The test's. It went on once any session of its database waited for a lock. Since the tests log in as the manual does, and not as the first superuser, each object that they make adds a row to `pg_shdepend`, which all databases share.
So installations wait for one another to extend that table. Sixty installations, eight at once, were seen in that wait seven times, and in no other.

**Fix.** The test waits until a session is blocked by another of its own database. Four other waits for "any lock" on a server that Tine also uses now pass over extensions too.

**Test.** `TestInstallLetsTheApplicationPass`, with its assertions unchanged.
