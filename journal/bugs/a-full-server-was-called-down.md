# A full server was called down

**Showed.** Transactions that found no room got `57P03`, and not `53300`.

**Found by.** An independent probe of the promises (a model's).

**Cause.** The pool gave that code to any wait that ended in a dial, even one that the wait had cut short.

**Fix.** It goes by the last failure that says something of the server.

**Test.** `sql/D-a-transaction-that-finds-no-room-is-told-that-the-database-is-down`.

**Cost.** None.
