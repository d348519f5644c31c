# A merge kept up an undescribed index as a superuser

**Showed.** A merge of rows ran an ordinary role's function as `postgres`, if the function's index was left invalid by a concurrent build, or was created while the merge waited for the table.

**Found by.** Whoever fixed the constant call in an index, by reading.

**Cause.** A merge writes with Tine's rights if the table's description shows no code. No description has an invalid index, and the schema was compared again only after the write.

**Fix.** Before such a write the merge locks its tables as a writer, compares the schema, and asks the catalogs for indexes that call the user's code. If there is one, it writes as the owner.

**Test.** `TestAMergeKeepsUpAnUnfinishedIndexAsItsOwner` and `TestAMergeRunsNoCodeThatIsAddedWhileItWaits`. The second first added a check, and passed without the fix: `ALTER TABLE` holds the merge up before it reads the schema.

**Cost.** Three more round trips in a merge of rows into main, and a row-exclusive lock on every partition of its tables.
