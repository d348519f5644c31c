# Owners' rights and overloads refused what had worked

The fixes for [owners' rights](a-definers-function-read-what-its-owner-may-not.md) and [later overloads](a-default-called-an-overload-that-main-added-later.md) caused these. No release had them.

**Found by.** An independent test of those fixes (a model's).

| Showed | Cause | Fix | Test, in `test/bugs/sql` |
|---|---|---|---|
| With 150 roles that owned views, `tine fork` timed out. | The cut noted each right that each owner lacks on each relation. | A view's owner is asked only about what its views depend on. With 300 owners and 600 views the first fork took 0.08 s. Owners of definers were left out past a bound, until cuts noted access lists instead. | `C-main-cannot-be-forked-if-each-of-many-tenants-owns-a-view` |
| A fork could not write a table that called two overloads, once main had granted or replaced one. | That renews its row in `pg_proc`, as a rename does, so it seemed newer than the table. | The change is taken for no rename if the table called the overload before it. | `D-a-fork-cannot-write-a-table-that-calls-two-overloads-once-one-is-granted-or-replaced`, `D-a-grant-on-an-overload-makes-it-seem-newer-than-its-callers` |
| `size(jsonb)` stopped statements on callers of `size(anyarray)`. | Only names and numbers of arguments were compared. | An overload that cannot take an array, enum or range in its place is no rival. | `D-an-overload-that-no-call-could-mean-stops-refresh-for-update-and-a-columns-rename` |
| A fork could not write a table after it took main's new overload. | Only one side had the note, so the other was thought to mean the overload. | A side that lacks the overload cannot mean it. | `D-a-fork-that-has-migrated-cannot-write-a-table-once-it-takes-mains-new-overload` |
| A definer was denied a function in a view's column that it did not read. | The copy that raises the error was volatile, so the planner kept it. | It is stable unless the function is volatile. | `D-a-definer-is-denied-a-function-in-a-column-that-it-does-not-read` |
| On PostgreSQL 15, a deferred trigger was held to the rights of the definer that queued it. | Only 18 runs it as that role. | Before 18, a trigger that is initially deferred is not. | `D-before-postgresql-18-a-deferred-trigger-is-held-to-the-rights-of-the-definer-that-queued-it` |

**Cost.** Before PostgreSQL 18, a deferred trigger that has been set immediate is not judged, as in 0.6.0. And a function that is renamed into an overload [took the calls](a-function-renamed-into-an-overload-took-anothers-calls.md) of a table that called both.
