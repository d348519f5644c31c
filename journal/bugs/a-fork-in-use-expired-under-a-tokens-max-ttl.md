# A fork in use expired under a token's `--max-ttl`

**How it showed.** An episode's first command was refused. The queues and a pod could not fork at all under a lower limit than their own, and a pod's last renewals were refused.

**Found by.** An independent test of the clients (a model's).

**Cause.** Each asked for a fixed time, and the limit counts from the branch's making.

**Fix.** They ask with `fit_ttl`, and get what the token has left. Taking the refusal to mean that the fork had all its time was rejected: a fork with a short `ttl` would expire up to that much early.

**Test.** `test/bugs/assorted/D-an-episode-cannot-run-a-command-under-a-token-with-a-max-ttl`, `python/tests/test_stopping.py` and `TestAPodsForkIsKeptWithItsLatestToken`.

**Cost.** A field in two calls.
