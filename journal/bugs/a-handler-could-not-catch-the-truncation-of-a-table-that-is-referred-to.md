# A handler could not catch the truncation of a table that is referred to

**How it showed.** In a fork, a block that fell back from `TRUNCATE` to `DELETE` failed.

**Found by.** An independent test of applications in forks (a model's).

**Cause.** PostgreSQL's own error has the code `0A000`, so it was taken for one of Tine's refusals, which no handler may catch.

**Fix.** That message keeps its code. Three rarer ones, for a name in another database and two misuses of `FOR UPDATE`, are still not caught.

**Test.** `sql/D-a-handler-cannot-catch-the-truncation-of-a-table-that-is-referred-to`

**Cost.** None.
