# `MERGE` takes its rows clause by clause

**Showed.** With an ordered source, a row cannot use a unique value that an earlier row freed under a later clause, and triggers fire in another order. By reading, an upsert into a table that has no key, or that the fork made, can do the same; one of 600 rows did not.

**Found by.** The tester of the clients and connectors.

**Cause.** `MERGE` becomes one write for each clause, and PostgreSQL runs each to its end. Such an upsert may be hashed.

**Fix.** A refusal. PostgreSQL promises no order unless the source asks for one. So a `MERGE` of several actions is refused if its source has `ORDER BY`, and the table has a row trigger of the user's for one of them,
or a unique index in which one action may free a value that another takes. A trigger that only stamps its row with the time does not count. `sql/D-a-merge-statement-with-an-ordered-source-is-refused` asks for it to run, and is open.
[Statement triggers](an-upsert-fires-its-statement-triggers-in-another-order.md) now fire in PostgreSQL's order.

**What failed.** The upsert's [fix](an-upsert-of-several-rows-inserts-before-it-updates.md) was tried on these tables and made them quadratic. It cannot serve `MERGE`, since only one write can draw the rows. That needs a writer which takes the old row and the new as values.

**Still open.** An `ORDER BY` with `LIMIT`, `OFFSET` or `DISTINCT ON` is not refused. It is there to choose the rows, and ordinary batch jobs write that: `sql/B-a-merge-statement-from-a-limited-source-takes-its-rows-clause-by-clause`.
By reading, nor is an order that comes from a temporary view, a view below the source or a deeper subquery, a `MERGE` into a view, or one whose order shows only in the numbers that several clauses draw from a sequence.

**What failed for a limited source.** Two changes were built and run beside main, and neither was kept.
- Refusing every `ORDER BY` ends the wrong answers that were tried. It also refuses an ordinary batch, `USING (… ORDER BY 1 LIMIT 100)`, that updates or inserts users with a unique `email`, and which a fork runs without error today.
  It refuses such a batch on a table with an audit trigger too. Whether one row takes a value that another frees is in the data, which the translation does not see.
- Running the `DELETE` clauses first makes the case pass, but only swaps one wrong order for another. With `ORDER BY 1 DESC` the fork then accepts a statement that main rejects as a duplicate key.
  An `INSERT` clause still cannot take a value that a later `UPDATE` clause frees. An audit trigger logs rows 2, 1, 3, where main logs 1, 2, 3. No order of clauses can give that, since one clause has rows 1 and 3.

**Test.** The script of this name in `test/bugs/sql`, and `merge_order.sql` in `TestScripts`.

**Cost.** Such a statement is refused even if its order did not matter.

**Tried afterwards.** Ordered upserts by `MERGE` into a table with a second unique key, a view and a temporary table still ran. One whose trigger only stamps `clock_timestamp()` is now refused. The changed case fails on the earlier build.

**An ordered view.** A source that is a view with `ORDER BY` gave the same wrong order, and is refused by the same rule: `test/bugs/sql/B-a-merge-statement-from-an-ordered-view-takes-its-rows-clause-by-clause`.
`USING (TABLE the_view)` still runs, clause by clause, for a statement that does not need the order.

**Tried afterwards.** A tester compared 27 uses of `MERGE` with main. Sources that are tables, temporary or transition tables, `WITH` queries, catalogs, and unordered, limited or materialized views still ran. The refusal of an ordered view also stops an ordinary upsert that sets a unique `email`, or whose trigger only puts it in lower case. Both ran rightly before.

**Open cases.** `test/bugs/sql/D-a-merge-statement-from-an-ordered-view-is-refused`, and `D-an-upsert-by-merge-from-an-ordered-view-is-refused`, which worked before the refusal. The refusal stays, since it ends a wrong answer and has a way on.
