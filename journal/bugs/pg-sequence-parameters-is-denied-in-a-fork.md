# `pg_sequence_parameters` was denied in a fork

**Showed.** It failed with a permission error for any sequence.

**Found by.** The tester of SQL.

**Cause.** It ran as it was, and the branch role has no rights on a sequence. With them it would have given main's present options.

**Fix.** It is answered from the branch's own description, like the other functions of sequences.

**Test.** The end of `test/sql/testdata/scripts/sequences.sql`.

**Cost.** None.
