# A restart of an identity that LIKE copied conflicts

**Showed.** A fork copied a table with an `integer` identity by `LIKE … INCLUDING ALL`, landed, and restarted the identity. The next merge conflicted over the sequence, though both sides had the same definition and main had done nothing.

**Found by.** The tester of clients and migrations, as a lead. Another tester confirmed it.

**Cause.** PostgreSQL's `LIKE` makes the sequence a `bigint`, whatever the column is. Tine made it again with `ADD GENERATED`, which takes the column's type, both on main and in the scratch copy.

**Fix.** `ALTER SEQUENCE … AS` follows where the two types differ.

**Test.** The script of this name in `test/bugs/migrations`.

**Cost.** None.

**Tried afterwards.** It held for `smallint`, `integer` and `bigint` identities that were added, retyped or copied, with a falling one, and through a refresh. Its test passes on PostgreSQL 15.
