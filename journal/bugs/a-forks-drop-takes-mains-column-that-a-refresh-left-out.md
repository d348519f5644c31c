# A fork's drop took main's column, which a refresh had left out

**Showed.** Main added a column with values. A fork left that out of a refresh, or reverted it, and dropped the table. Its merge had no conflict, as it would have had with no refresh.

**Found by.** The tester of the fixes to merges.

**Cause.** The base had the column, so main looked untouched. [The check for that](a-forks-rewrite-undoes-mains-conversion-that-a-refresh-left-out.md) looked only at tables that land whole.

**Fix.** It is made for a table that the merge drops too. Ours drops it.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** That conflict.
