# A repeated rescan said that it adopted nothing

**Showed.** The bucket throttled, and the client repeated its call. The rescan had replaced a write of main's, and never named the snapshot that kept it.

**Found by.** An independent test of the operator's tools (a model's).

**Cause.** The tree's changes were committed before the bucket was listed, and the report was dropped with the error.

**Fix.** Each commit adds to a tally in the ledger. The rescan that next ends reports it, as does a repeat with that one's request id.

**Test.** `test/bugs/operating/B-a-rescan-that-is-repeated-replaces-mains-write-and-says-that-it-adopted-nothing`.

**Cost.** None.
