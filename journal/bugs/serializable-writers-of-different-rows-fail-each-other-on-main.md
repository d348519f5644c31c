# Serializable writers of different rows fail each other on main

**How it showed.** Pairs of `SERIALIZABLE` transactions that wrote different rows of one table failed with `40001`, and did not on a plain database.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Tine's trigger searches the history's index and inserts there. While that has few pages, the predicate locks on them join all writers.

**Fix.** None yet, and none was tried. The search would need a snapshot that takes no predicate locks.

**Test.** `test/bugs/main/D-serializable-writers-of-different-rows-fail-each-other-on-main`

**Cost.** It is open.

**Looked at since.** PostgreSQL takes no predicate lock for a temporary table, a catalog, or the search of `ON CONFLICT`. Only the last could serve, through a second table that holds each key's latest writer, which every write on main would have to keep up.
A row's `xmin` cannot stand in for the search, since it may be a savepoint's, or frozen. Neither was built.
A second reader's idea, not built: skip the search if the row's `xmin` precedes the horizon, since every cut then sees its writer. A savepoint's id is later than its transaction's, and a frozen row can seem too new but a new one never too old.
That would spare only the rows that nobody has written since the oldest fork.
