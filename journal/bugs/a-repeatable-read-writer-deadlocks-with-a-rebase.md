# A writer at REPEATABLE READ deadlocked with a rebase

**How it showed.** Both stalled for a second, and the writer got `40P01`.

**Found by.** An independent record of clients' requests (a model's).

**Cause.** Such a writer looks for a fence by inserting one. It and `tine.fence` each had a row in the exclusion constraint, and waited for the other's.

**Fix.** The writer inserts with `ON CONFLICT DO NOTHING`, which takes its row away before it waits. That covers resets, discards and moves between row hosts too.

**Test.** `test/bugs/sql/D-a-repeatable-read-writer-deadlocks-with-a-rebase`

**Cost.** One more search of a small index.
