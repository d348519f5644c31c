# A copied trigger put another table's rows in forks

**Showed.** A script cloned a managed main's table from its dump, with a prefix on each name. Forks then showed the clone's rows in the first table.

**Found by.** An independent test of the operator's tools (a model's).

**Cause.** The dump has Tine's triggers, and their function writes to one table's history whatever fires it.

**Fix.** Main refuses a trigger of another name that calls such a function. The upgrade drops those that exist.

**Test.** `test/bugs/main/B-a-copy-of-tines-trigger-on-another-table-puts-that-tables-rows-in-forks`.

**Cost.** None.
