# A goodbye in a real database counted as a failure

**Showed.** A fork that had used a real database was never `clean`: each ordinary disconnect counted as `08006`.

**Found by.** An independent test as a first user (a model's).

**Cause.** The server hangs up on Terminate, and the conduit took that for a lost server.

**Fix.** After Terminate, with no answer owed, it is the client that has left.

**Test.** `sql/B-usage-counts-each-goodbye-in-a-real-database-as-a-lost-connection`.

**Cost.** None.
