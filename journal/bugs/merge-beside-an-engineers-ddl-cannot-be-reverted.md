# A merge beside an engineer's DDL cannot be reverted

**How it showed.** With other DDL going on in other schemas, a revert failed at once: "what this merge did to the schema has been changed again".

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** A merge noted a digest of main's whole schema before it prepared, and took its cut afterwards. Any DDL between the two made them differ for good.

**Fix.** On main it notes a digest of the descriptions that it wrote itself. The revert accepts either kind.

**Test.** `test/bugs/migrations/D-merge-beside-an-engineers-ddl-cannot-be-reverted`.

**Cost.** None. A merge of an earlier release that met this stays as it is.
