# A node lent backends that had been ended during a partition

**Showed.** Almost four seconds after a node had regained its databases, a new session's first statement got `57P01`.

**Found by.** Run 50 of [the promise check](../promise-checks.md).

**Cause.** The server had ended the silent node's backends, and then its keeper. The node lent an idle backend unless its socket showed a hang-up.
The error came 13.8 s after the partition began, which is when TCP's sixth retransmission is due, so that backend's last words were probably still waiting behind one. No packets were captured.

**Fix.** Once the keeper's line is lost, no backend from before is lent again.

**Test.** `TestNoBackendIsLentOnceTheServerHasGivenItsNodeUp`.

**Cost.** If only the keeper's connection is ended, the node replaces its idle backends.
