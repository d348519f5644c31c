# A constant call in an index ran as a superuser

**Showed.** An immutable function in an index on `id + f(1)` reported `postgres` as its user when its owner truncated the table. A fork's `INSERT` and a merge ran it so too.

**Found by.** An earlier round of testing, which left its case open.

**Cause.** The planner simplifies a table's index expressions, predicates, statistics and partition key, and a domain's checks, for whoever plans. That calls immutable functions whose arguments are constant,
also inside the body of an SQL function, and Tine plans as a superuser.

**Fix.** Where an ordinary role owns the function, main refuses with `42501` any such expression in which no argument surely varies, and `attach` lists those that exist. So too a temporary function, and an ordinary role's
operator in a predicate, which the planner tries on common values. The judgement reads the stored tree, and is made again when the function changes. An SQL function in such an expression gets `proconfig = '{NULL}'`, which
keeps the planner out of its body. A table's own checks are not restricted, since Tine turns `constraint_exclusion` off.

**What failed.** Planning as each table's owner was given up: forks' writes, merges, reclaim and row hosts all read main's tables, with rights on side tables that no owner has. Refusing by the words in a function's body
would refuse any helper that calls another, and names there resolve only when it is planned. Refusing at the end of the statement misses `CREATE INDEX CONCURRENTLY`, whose index is committed before, and which a `REINDEX` then
makes valid. A deferred trigger now judges it in that first commit.

**Test.** `test/bugs/main/A-a-constant-call-in-an-index-runs-as-a-superuser`, and `internal/rows/store/vet_test.go`.

**Cost.** Two more event triggers, and a look at `pg_proc` for each DDL statement and `TRUNCATE`. Such an SQL function is no longer inlined anywhere, unless its body is in the standard's form and calls only built-in functions.
It left two gaps, since closed: [a superuser's function](a-constant-call-in-a-superusers-function-runs-as-a-superuser.md), and [expressions that exist already](a-constant-call-that-is-already-in-an-index-runs-as-a-superuser.md).

**Tried afterwards.** An ordinary role made some forty indexes, statistics, domains and a partition key with its own functions and those of trusted extensions. Ten indexes [were refused although their argument depends on the row](index-whose-argument-depends-on-the-row-is-refused-as-constant.md). A marked function survived `ALTER FUNCTION`, `REINDEX CONCURRENTLY`, a dump restored into another database, and a fork's writes. `ON CONFLICT (lower(a))` no longer finds a unique index on an SQL wrapper of `lower`. The changed case still fails on the build before.
