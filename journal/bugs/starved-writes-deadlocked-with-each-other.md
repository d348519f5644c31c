# Starved writes deadlocked with each other

**Showed.** The case of [concurrent upserts](concurrent-upserts-were-lost-in-a-table-without-a-key.md) could not finish under load. With eight clients and longer transactions, 4 of 64 upserts of one row failed with `40P01`. None that committed was lost.

**Found by.** CI.

**Cause.** A write that has lost races for a second asks for its whole table, and does without if that takes long. By then it shares the table's lock. PostgreSQL tells the second of two sharers that ask of a deadlock at once, ahead of any timeout, and only the timeout was caught.

**Fix.** `tine_run.hold_writers` does without then too.

**Test.** `sql/D-writes-that-keep-losing-a-race-deadlock-with-each-other`.

**Cost.** None.
