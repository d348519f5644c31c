# A dumped real database compared citext as text

**Showed.** In a fork that was made by a dump, `JOIN USING` and `IS DISTINCT FROM` on citext told cases apart.

**Found by.** An independent test (a model's), before any release had it.

**Cause.** Those forms cannot name their operator's schema, and the script runs with an empty path. The copy's definitions were not compared.

**Fix.** The script runs with the schemas that have an `=` on its path. A copy is refused if any definition uses other operators or functions than its source's.

**Test.** `test/bugs/*/B-a-dumped-real-database-compares-citext-as-text`, `TestADumpKeepsOperatorsAndTheOrderOfTriggers` and `TestADumpThatWouldDifferIsRefused`.

**Cost.** Two more scans of the catalogs for each dump.
