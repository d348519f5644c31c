# A prepared FETCH crashed the row host

**Showed.** A real database's session had prepared a `FETCH`, and its cursor had closed. A fork, or the client's Describe, then crashed the server under every branch.

**Found by.** An independent test (a model's).

**Cause.** PostgreSQL looks the cursor up to describe the statement, and does not check that it is there. The door described every statement that it carried, and passed a client's Describe on.

**Fix.** A `FETCH` or `EXECUTE` is carried by Parse alone. A client's later Describe of a `FETCH` is answered from a second preparation, and a prepared `EXECUTE` of one becomes that `FETCH`. That left [other ways](a-described-fetch-crashed-the-server-in-other-ways.md).

**Test.** `test/bugs/*/A-*prepared*fetch*`, `TestAFetchIsDescribedByTheCursorThatIsThereNow` and `TestASessionMovesOnlyIfItsStateIsExact`.

**Cost.** Such a Describe waits for the answers to earlier Syncs. These statements count towards a session's 1,000 that the door follows.
