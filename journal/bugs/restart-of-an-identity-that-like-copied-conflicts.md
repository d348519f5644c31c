# A restart of an identity that LIKE copied conflicts

**Showed.** A fork copied a table with an `integer` identity by `LIKE … INCLUDING ALL`, landed, and restarted the identity. The next merge conflicted over the sequence, though both sides had the same definition and main had done nothing.

**Found by.** The tester of clients and migrations, as a lead. Another tester confirmed it.

**Cause.** The conflict's base has the sequence `AS bigint`, and both sides have it `AS integer`. Where the type changes was not traced.

**Fix.** None was tried. It is open.

**Test.** `test/bugs/migrations/D-restart-of-an-identity-that-like-copied-conflicts`, marked as open.
