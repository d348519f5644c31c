# A crash emptied a snapshot's unlogged table in a real database

**Showed.** A fork of the snapshot showed no rows, with no error.

**Found by.** An independent check of a record of requests (a model's).

**Cause.** Recovery empties unlogged tables in every database, and nothing noted that a copy had any.

**Fix.** A copy with such rows is marked with the server's life, and refused in a later one. Copies that 0.6.0 made have no mark.

**Test.** `sql/A-a-crash-silently-empties-a-snapshots-unlogged-table-in-a-real-database`.

**Cost.** One connection for each copy.
