# A privilege function could not take a set

**Showed.** `has_schema_privilege(role, 'public', unnest(…))` failed in a fork, since [the fix for `current_user`](a-fork-says-that-current-user-has-no-privilege.md).

**Found by.** Whoever tried that fix.

**Cause.** The call was put in a `CASE`, which cannot hold a set.

**Fix.** If the privileges are a set, a function joins the two answers.

**Test.** The script of this name in `test/bugs/sql`.

**Cost.** None.

**Not covered.** A set of roles or of objects is refused, and so is any set with a role and a relation.

**Tried afterwards.** A role with a literal set of privileges answered as in PostgreSQL, for schemas, databases and functions, with nulls and an empty set. [A set from a parameter, or of schemas](a-privilege-function-cannot-take-a-role-and-a-set-of-schemas.md), still fails, and [a call with no role gave one row](a-privilege-function-gives-one-row-for-a-set.md). The first is open.
