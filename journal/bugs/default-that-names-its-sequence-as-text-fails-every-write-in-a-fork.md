# A default that named its sequence as text failed every write in a fork

**Showed.** With `DEFAULT nextval('t_id_seq'::text)`, even a `DELETE` said that the sequence did not exist.

**Found by.** The tester of clients and migrations.

**Cause.** Defaults are translated with no search path, when the table's views are made. PostgreSQL looks this name up at each call.

**Fix.** It is looked up under the session's path, for which the views are made. If it is not there, only the call fails (`bindLate`).

**Test.** The script of this name in `test/bugs/migrations`.

**Cost.** None.

**Wrong guess.** That the lookup was being skipped under an empty `search_path`. The binder took any unknown name there for one of PostgreSQL's own relations, in the schema `""`.
