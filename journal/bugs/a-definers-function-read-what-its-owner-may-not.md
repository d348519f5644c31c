# A definer's function read what its owner may not

**Showed.** In a fork, a view or a `SECURITY DEFINER` function used a table on which its owner had no rights. On main it fails with `42501`.

**Found by.** An independent test of SQL (a model's).

**Cause.** A branch has one role, and a cut noted nothing of grants.

**Fix.** A cut of main notes the rights on tables, views and columns that each such owner lacks, as it notes whom row security binds. Each statement of that code, and of all that it calls or fires, is judged by them.

Still not judged: rights on sequences, functions, schemas and partitions; the `UPDATE` right that `FOR UPDATE` needs; columns that are used only as a whole row, by `JOIN USING` or by an `INSERT` with no list; and a table that the branch has made, or has granted anything on. Forks from earlier releases have no such note.

**Test.** `sql/B-a-definers-function-reads-what-its-owner-may-not`, `sql/B-a-view-or-definer-has-rights-that-its-owner-lacks`.

**Cost.** The first cut after DDL or a grant asks five questions for each such owner and relation, [within bounds](owners-rights-and-overloads-refused-what-had-worked.md). Every cut looks at those owners' memberships.
