# A dumped real database differed from its parent

Found by an independent test (a model's), before any release had it.

A [real database](../sealed-databases.md#other-hosts) goes to another host, or to a fork whose sessions cannot leave, as `pg_dump`'s script. Three kinds loaded without an error, and then answered otherwise:

- A child table whose parent had gained a column later had its columns in another order, so a bare `INSERT` misplaced values.
- A constraint's function that writes did so again for each row that was loaded.
- A column of `oid` named other tables.

The wrong guess was that a script which loads is exact, but for what it recomputes. The copy is now dumped again, and its rows, sequences and columns are compared with what was sent.
No comparison sees the third, so a column of `oid` is refused unless the database has large objects. Beside those it is still unmapped.

`TestADumpThatWouldDifferIsRefused` has all three.
