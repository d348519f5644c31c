# An export left out the database's settings

**Showed.** In the loaded copy a view gave another date, and a name meant another table.

**Found by.** An independent test of the manual (a model's).

**Cause.** The script neither set nor named the settings that a branch keeps as part of its instant. A collation's comment was lost unnamed too.

**Fix.** It sets them for the database into which it is loaded, and names such comments.

**Test.** `test/bugs/operating/B-an-export-silently-leaves-out-the-databases-time-zone-and-search-path`.

**Cost.** None.
