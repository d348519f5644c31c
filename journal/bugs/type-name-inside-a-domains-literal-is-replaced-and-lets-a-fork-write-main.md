# A type's name was replaced inside a literal, which let a fork write main

**Showed as:** three DDL statements in a fork deleted main's rows. With no intent, `CHECK (VALUE <> 'public.state')` let that very string pass.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause:** `Realize` respelled names by a regular expression, inside literals too, and the result ran as Tine by the simple protocol.

**Fix:** `Realize` reads tokens with PostgreSQL's lexer. `evolution.create` is now the one way in which a branch's definition runs in the user's database. It parses the text, requires one statement that creates the expected name, and runs it through `tine_run.as_branch`, which has the branch role's rights.

**Test:** the script of this name in `test/bugs/guards`, `TestRealizeChangesOnlyNames` and `TestOnlyTheExpectedCreationIsRun`.

**Cost:** a few more statements for each new domain or composite type. Its base types must be usable by the branch role.
