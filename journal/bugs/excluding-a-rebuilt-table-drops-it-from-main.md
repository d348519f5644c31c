# Excluding a rebuilt table dropped it from main

- **Seen.** The fork dropped a table and made it again. Leaving it out left out only the new one.
- **Cause.** An exclusion took only the first table of that name, and no account of what had passed between tables.
- **Fix.** A name stands for every table that has it in the source, the base or the target.
- **Test.** `test/bugs/merges/A-excluding-a-rebuilt-table-drops-it-from-main`
- **Cost.** None.

**Found by.** The search of 0.4.0 that made the list of known bugs.
