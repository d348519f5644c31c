# The Python client's URL hung on a frozen node

**Showed.** A connection to `database_url` was still waiting after 45 s, with two nodes up.

**Found by.** The tester of the core.

**Cause.** The clients' URLs name one door, with no relay and no timeout.

**Fix.** The Python and Go clients' URLs have `connect_timeout=35`, which outlasts a login's wait for a busy pool. The door ignores it when a driver passes it on as a setting. `DATABASE_URL` is unchanged.

**An open connection** still waited, and libpq has no option for that. So Python's URLs now lead through the relay wherever the `tine` program is installed.
That was put off at first, because a URL that a trainer hands to another machine then leads nowhere; such a URL now comes from `access.direct`.
A second relay, on a thread of the Python process, would need no program, but its URLs would die with that process. The Go client's URLs are still direct.
Keepalives each second and `tcp_user_timeout=2000` in the URL were tried, and the case still hung: a stopped process's kernel answers them.

**Test.** `test/bugs/core/C-the-python-clients-url-hangs-on-a-frozen-node` and `C-an-open-connection-of-the-python-client-hangs-on-a-frozen-node`.

**Cost.** A login that would have succeeded after 35 s fails.

**Tried afterwards.** psql, psycopg 2 and 3, and SQLAlchemy on each connected with the Python client's URL.
