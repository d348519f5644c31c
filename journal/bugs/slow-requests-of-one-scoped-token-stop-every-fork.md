# Requests with no body stopped every fork

**Showed.** Fifty requests whose bodies never came had every node answer 429.

**Cause.** A request was charged for its `Content-Length`, and had no deadline.

**Fix.** A body is charged as it arrives, and must have arrived within ten seconds.

**Test.** `test/bugs/guards/C-slow-requests-of-one-scoped-token-stop-every-fork`.

**Cost.** None.

**Not done, or wrong at first.** Tokens have no shares of their own, so one that really sends large bodies without pause can still crowd out the others.
