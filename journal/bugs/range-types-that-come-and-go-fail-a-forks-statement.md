# Range types that came and went failed a fork's statement

**How it showed.** `TestSchemaChangesTakeEveryRoute` failed once, at a load of 200, with "main has changed its operators or casts". Main had changed neither.

**Found by.** A run that timed the tests.

**Cause.** PostgreSQL makes a cast with each range type, and the digest of main's casts counted those. The door repeats a statement three times when the digest moves.
With range types being made in a loop, 25 of 40 reads failed with that message. The test that failed follows one that changes range types, whose copies reclaim drops one by one some seconds later.
That this is what it met is inferred: its server's log was not kept.

**Fix.** The digest leaves out a range's cast to its own multirange. Both types are new with it, so no earlier translation can be displaced by it.

**Test.** `TestARangeTypeOutdatesNoTranslation`

**Cost.** None.
