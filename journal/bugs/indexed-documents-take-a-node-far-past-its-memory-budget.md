# Indexed documents took a node far past its memory budget

**How it showed.** Sixty small reads took a node from 97 to 898 MiB.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The marks of written rows were made from whole values of each indexed column, with no bound on bytes.

**Fix.** A value over 2 kB is not fetched, and the table counts as wholly rewritten. Watching only b-trees would not do, since they take long values that compress.

**Test.** `test/bugs/sql/C-indexed-documents-take-a-node-far-past-its-memory-budget`

**Cost.** No answer from such a table is shared with a branch that has written those rows.
