# The advised choice in a refresh made a fork's table unreadable

**Showed.** A fork converted a column, landed and took main. Another landed a generated column. The next refresh was refused, and after taking theirs every read failed with `column r.c3 does not exist`.

**Found by.** The tester of clients and migrations.

**Cause.** Main's table continues only the latest branch's that it was made from. It and the fork's each continued the base's, and not each other. So the schemas were merged column by column, while `fitColumns` took the tables for unrelated and left the new column without storage.

**Fix.** Such a table is copied whole, as when main has rewritten it.

**Test.** The script of this name in `test/bugs/migrations`.

**Cost.** If the fork has unmerged rows in that table, the refresh is a conflict. Land them first.
