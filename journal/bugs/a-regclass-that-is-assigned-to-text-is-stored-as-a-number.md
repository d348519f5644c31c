# A regclass that was assigned to text was stored as a number

**Showed.** `INSERT INTO log (name) VALUES ('own'::regclass)` stored `1169189756` where `own` was a table of the fork's. With `::text` it stored the name.

**Cause.** Such a value is spelled from the branch's catalogs where a cast or a function prints it. An assignment prints it too, with nothing in the statement to show for it.

**Fix.** The binder knows the type that each value's place wants, so the cast is now written out. A column of `SELECT *` or of a `UNION` has no expression to hold a cast, and is refused.
