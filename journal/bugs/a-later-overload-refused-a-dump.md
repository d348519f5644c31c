# A later overload refused a dump

**Showed.** A real database with citext, a check on an array and then intarray could not go to another host.

**Found by.** An independent test (a model's), before any release had it.

**Cause.** The script ran with `public` on its path, so the check took intarray's operator, and the copy was refused.

**Fix.** A copy whose bindings differ is made again with an empty path. A database that needs both paths is still refused.

**Test.** `test/bugs/*/D-a-real-database-with-citext-and-a-later-intarray-cannot-be-dumped`.

**Cost.** Such a database is dumped and loaded twice.
