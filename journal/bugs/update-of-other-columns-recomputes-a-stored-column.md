# An update of other columns recomputes a stored column

**Showed.** Main replaced the function of a stored generated column. A fork then updated an unrelated column, and the stored value went from 110 to 120. On main it stays 110.

**Found by.** The tester of clients and migrations, as a lead. Another tester confirmed it.

**Cause.** Not traced. PostgreSQL computes again only the generated columns whose inputs an update sets. A fork seems to compute all.

**Fix.** None was tried. It is open.

**Test.** `test/bugs/sql/B-update-of-other-columns-recomputes-a-stored-column`, marked as open. It passes on main.
