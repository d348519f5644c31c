# A real database did not know its login's name

**Showed.** `has_table_privilege` and its kin failed for that name. No later session could read a table made after `set_config('role', 'none', false)`.

**Found by.** It was a known issue with no case.

**Cause.** The door renames the login only where the grammar has a role, and not in a value.

**Fix.** Stand-ins for those functions take it for the owner's role. `SET ROLE NONE` inside code is still open.

**Test.** `sql/D-a-real-database-does-not-know-its-logins-name-as-a-value`.

**Cost.** One call of an SQL function for each.
