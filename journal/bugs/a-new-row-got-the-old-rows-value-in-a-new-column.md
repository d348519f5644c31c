# A new row got the old row's value in a new column

**Showed.** A fork deleted a row and inserted another under its key. Main added a column of random tokens. The new row landed with the old one's token, and no conflict. So did a revert's.

**Found by.** The model of cells, with four of 300 new seeds of `crowded`.

**Cause.** The row is updated in place, which keeps the values that only the target has. Only changes of key were followed.

**Fix.** It is a conflict, if the two rows differ and such a value is not the column's constant default. To give the row the defaults would lose the values of rows that were only loaded again.

**Test.** `merges/B-a-row-that-was-inserted-anew-gets-the-old-rows-value-in-a-new-column`, and two of those seeds.

**Cost.** One query, if the source has marks and lacks a column. A row that was loaded again with an edit now needs a choice too.
