# A privilege function cannot take a role and a set of schemas

**Showed.** In a fork, `has_schema_privilege(role, unnest(…), 'USAGE')` fails, and so does `has_schema_privilege(role, 'public', unnest($1))`. Both worked before [the fix for `current_user`](a-fork-says-that-current-user-has-no-privilege.md).

**Found by.** Whoever tried to break [the fix for a set of privileges](a-privilege-function-cannot-take-a-set.md).

**Cause.** The first call is put in a `CASE`. The second has its set copied into an `AND`, to give the parameter a use. Neither can hold a set.

**At first it was left.** None was tried. Put the set in `FROM`.

**Fix.** Where any argument is a set, functions take the place of `CASE` and `AND`. A role and a set of tables still fail.

**Test.** `test/bugs/sql/D-a-privilege-function-cannot-take-a-role-and-a-set-of-schemas`
