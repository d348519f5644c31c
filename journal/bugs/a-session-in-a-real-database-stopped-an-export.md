# A session in a real database stopped an export

**Showed.** The export was refused, though it covers only the first database.

**Found by.** An independent test of the operator's tools (a model's).

**Cause.** Its snapshot copied every real database, which PostgreSQL does only while that has no session.

**Fix.** The snapshot leaves the other databases out.

**Test.** `test/bugs/operating/D-a-session-in-a-real-database-stops-an-export`.

**Cost.** None.
