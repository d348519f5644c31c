# A real database renamed a user's column

**Showed.** A column `pg_database` became `tn_database`, and a record filled from JSON lost its value.

**Found by.** An independent test of SQL through the door (a model's).

**Cause.** The door replaced a shared catalog's name, and the login's after any `TO`, wherever they stood.

**Fix.** A statement with such a word is parsed, and only a relation, its qualifier, its type or a role is renamed.

**Test.** `sql/B-a-real-database-renames-a-column-that-is-called-pg-database`.

**Cost.** One parse of such statements.
