# The Python client's URL hangs on a frozen node

**Showed.** A connection to `database_url` was still waiting after 45 s, with two nodes up.

**Cause.** The clients' URLs name one door, with no relay and no timeout.

**Open.** No fix has been built. A `connect_timeout` in the URL was considered, but not every driver takes it for a timeout, and it does nothing for a connection that is already open. The fix to try is the relay.

**Test.** `test/bugs/core/C-the-python-clients-url-hangs-on-a-frozen-node`, which is expected to fail.
