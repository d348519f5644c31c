# A constant call in a superuser's function runs as a superuser

**Showed.** A superuser's SQL function called an ordinary role's immutable function with a constant. That role indexed the first and truncated its table while a fork lived. Its function reported `postgres` as its user.

**Found by.** Whoever fixed the guards, by reading. A tester then confirmed it.

**Cause.** [The guard on constant calls](a-constant-call-in-an-index-runs-as-a-superuser.md) trusts a superuser's function, whatever it calls. The planner looks into its body, and Tine plans as a superuser.

**Fix.** A function is suspect if any that it may come to call is. Calls are read from `pg_depend`, and from the names in a body of text. Its body is then closed to the planner, and a constant call of it is refused.
An expression is judged again when any function that it reaches changes.

**What failed.** No way was found to keep PostgreSQL from folding under Tine's rights. The planner and the executor both load an index's expressions as the current user, and forks' writes, merges and reclaim join main's tables to side tables that no owner may read.
Loading the index first as its owner does not last, since any session can have the cache emptied. Making the function a definer gives its owner's rights to every caller. The first version read every indexed function's body at each DDL statement: 55 ms against 8, with fifty such functions.

**Test.** `test/bugs/main/A-a-constant-call-in-a-superusers-function-runs-as-a-superuser`, and `TestASuperusersFunctionHidesNoOrdinaryRolesFromMain`.

**Cost.** DDL that changes a function or such an expression takes about 1 ms more for each function that indexes call. A namesake in any schema counts as called. What a superuser's function reaches through a view, a type, an operator in text or a computed name is still trusted.

**Tried afterwards.** Some seventy indexes, domains and the like, each owned by an ordinary role, a second superuser and `postgres`, on PostgreSQL 15 and 18. On 18, against the build before, only the second superuser lost any: it now has the ordinary role's limits, including [one that is too wide](index-on-a-function-of-a-trusted-function-of-the-row-is-refused.md).
`pg_restore --clean` held. An ordinary role can no longer create a namesake, such as its own `length(int[])`, of what a function that is called with constants calls. The error names the index, and its hint does not help.
