# A described FETCH crashed the server in other ways

**Showed.** On PostgreSQL 18.6, a client crashed its server by describing a `FETCH` whose cursor had closed: as a portal, or after a Parse, Close or `DEALLOCATE` of its name that failed. A fork's first database did too, with the unnamed statement or a routine's cursor for a `FETCH`.

**Found by.** A reading of the [first fix](a-prepared-fetch-crashed-the-row-host.md), and then an independent test (a model's).

**Cause.** The real databases' door took each message for done once it was sent. The pooled door passed such a Describe on.

**Fix.** See [the design](../describing-a-fetch.md), which also says what is left.

**Test.** `test/realdb/fetch_test.go`.

**Cost.** A prepared `FETCH` is parsed once more in the door. A `FETCH` from a portal that is itself a `FETCH`, and a prepared `EXECUTE` of a prepared `EXECUTE`, are refused.
