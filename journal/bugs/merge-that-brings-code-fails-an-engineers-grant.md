# A merge that brings code fails an engineer's GRANT

**How it shows.** A `GRANT` on main, on a table that the merge does not touch, waits for the merge and then fails: "tuple concurrently updated". So it does in 0.4.0. A merge can fail the same way.

**Cause.** If a superuser owns the tables, `tine.hand_over` grants the merge's stand-in every table. PostgreSQL fails the second of two changes to one table's privileges.

**Not fixed.** Nothing was tried. The stand-in would need its rights from a role and not from grants. Run the statement again.

**Test.** `test/bugs/migrations/C-merge-that-brings-code-fails-an-engineers-grant`, which fails.
