# A fork's drop took main's column, which a refresh had left out

**Showed.** Main added a column with values. A fork left that out of a refresh, or reverted it, and dropped the table. Its merge had no conflict, as it would have had with no refresh.

**Found by.** The tester of the fixes to merges.

**Cause.** The base had the column, so main looked untouched. [The check for that](a-forks-rewrite-undoes-mains-conversion-that-a-refresh-left-out.md) looked only at tables that land whole.

**Fix.** It is made for a table that the merge drops too. Ours drops it.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** That conflict.

**Tried afterwards.** It held for a table that was dropped and made again, and for main's drop in a refresh, where ours dropped it. There was no false conflict after the refresh was redone, after main dropped the column, or in forks that had taken both a column and its revert.
