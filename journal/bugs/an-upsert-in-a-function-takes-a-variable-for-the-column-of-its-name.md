# An upsert in a function took a variable for the column of its name

**Showed.** It failed with `42702`, or under `use_variable` stored the variable.

**Found by.** The tester of the clients and connectors.

**Cause.** The translation named the proposed row by bare column names.

**Fix.** They are qualified, by an alias of its own.

**Test.** The script of this name in `test/bugs`.

**Cost.** None.

**Tried afterwards.** Arguments, results and variables with a column's name held, in SQL and PL/pgSQL.
