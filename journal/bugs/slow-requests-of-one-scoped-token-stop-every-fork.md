# Requests with no body stopped every fork

**Showed.** Fifty requests whose bodies never came had every node answer 429.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A request was charged for its `Content-Length`, and had no deadline.

**Fix.** A body is charged as it arrives, and must have arrived within ten seconds.

**Test.** `test/bugs/guards/C-slow-requests-of-one-scoped-token-stop-every-fork`.

**Cost.** None.

**Tried afterwards.** Tokens had no shares of their own, and [now have](one-scoped-token-crowds-out-the-others.md).
