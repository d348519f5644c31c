# A trigger's condition ran with Tine's rights

A merge decides whether it brings code from functions, views, and what a table's checks, indexes and generated columns evaluate. But it also creates replica
and constraint triggers ahead of its rows, and fires them. A fork that gave such a trigger `WHEN (setval(…) > 0)` had that run on main as the table's owner, even by a dry run.
The same went for the default of a table that the fork had made anew, and into which one of main's triggers inserts.

Any such trigger that a table gains now counts as code, since the source chose its condition, function and arguments. So do the defaults of a new table that one of main's may reach.
A table that exists needs no such rule, because it gets its new defaults after the rows.
