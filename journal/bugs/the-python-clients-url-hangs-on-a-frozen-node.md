# The Python client's URL hung on a frozen node

**Showed.** A connection to `database_url` was still waiting after 45 s, with two nodes up.

**Found by.** The tester of the core.

**Cause.** The clients' URLs name one door, with no relay and no timeout.

**Fix.** The Python and Go clients' URLs have `connect_timeout=35`, which outlasts a login's wait for a busy pool. The door ignores it when a driver passes it on as a setting. `DATABASE_URL` is unchanged.

**Open.** A connection that is already open still waits for as long as its node is frozen, and libpq has no option for that. The relay would end it, but was not made the default:
the package would need the `tine` program, and a URL that a trainer hands to another machine, as 0.4.0 allows, would lead nowhere.
Keepalives each second and `tcp_user_timeout=2000` in the URL were tried, and the case still hung: a stopped process's kernel answers them.

**Test.** `test/bugs/core/C-the-python-clients-url-hangs-on-a-frozen-node`. `C-an-open-connection-of-the-python-client-hangs-on-a-frozen-node` is expected to fail.

**Cost.** A login that would have succeeded after 35 s fails.

**Tried afterwards.** psql, psycopg 2 and 3, and SQLAlchemy on each connected with the Python client's URL.
