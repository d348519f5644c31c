# The door redoes PostgreSQL's rules

A fork's tables are views over main and side tables, so the door rewrites each statement and each function's body. To do that it must know what every name, cast and clause means, and its copy of those rules
is never whole. Anything that it does not see reaches main's catalogs as they are now, and not as they were at the fork.

These are the most numerous, and most gave an error rather than a wrong answer. What ends a whole group is asking PostgreSQL, as [for an upsert's index](../arbiters.md), or refusing a corner that no framework meets.
See also [the binder](../binder.md) and [late names](../late-names.md).

- [A branch could not make a partial index whose function executes text](../bugs/a-branch-cannot-make-a-partial-index-whose-function-executes-text.md)
- [A callee's `EXECUTE` stops a procedure after a commit](../bugs/a-callees-execute-stops-a-procedure-after-a-commit.md)
- [A cast in a routine, a default or a list ran main's later function](../bugs/a-cast-in-a-routine-a-default-or-a-list-runs-mains-later-function.md)
- [A cast in a temporary table's definition ran main's later function](../bugs/a-cast-in-a-temporary-tables-definition-runs-mains-later-function.md)
- [A cast on main stops forks writing a whole row to a composite column](../bugs/a-cast-on-main-stops-forks-writing-a-whole-row-to-a-composite-column.md)
- [A cast ran main's later function, if that ignored its argument](../bugs/a-cast-runs-mains-later-function-that-ignores-its-argument.md)
- [A cursor takes the argument types of an inner namesake](../bugs/a-cursor-takes-the-argument-types-of-an-inner-namesake.md)
- [A cursor with an inner namesake takes a later `'now'`](../bugs/a-cursor-with-an-inner-namesake-takes-a-later-now.md)
- [A deferred trigger was refused for a word in its comment or message](../bugs/a-deferred-trigger-is-refused-for-a-word-in-its-comment-or-message.md)
- [A deferred trigger is refused under a later search path (open)](../bugs/a-deferred-trigger-is-refused-under-a-later-search-path.md)
- [A deferred trigger missed the search path under which it fired](../bugs/a-deferred-trigger-misses-the-search-path-under-which-it-fires.md)
- [A fork cannot read a view that casts a row to a table that has grown](../bugs/a-fork-cannot-read-a-view-that-casts-a-row-to-a-table-that-has-grown.md)
- [A fork cannot read an array of a domain over `regclass`](../bugs/a-fork-cannot-read-an-array-of-a-domain-over-regclass.md)
- [A fork cannot refresh a view whose last function has grown](../bugs/a-fork-cannot-refresh-a-view-whose-last-function-has-grown.md)
- [A fork cannot write a table with an earthdistance index on PostgreSQL 15](../bugs/a-fork-cannot-write-a-table-with-an-earthdistance-index-on-postgresql-15.md)
- [A fork cannot write through a temporary view (open)](../bugs/a-fork-cannot-write-through-a-temporary-view.md)
- [A fork flattened an array of `regclass`](../bugs/a-fork-flattens-an-array-of-regclass.md)
- [A fork from 0.1.0 could not write a table with a domain](../bugs/a-fork-from-0-1-0-cannot-write-a-table-with-a-domain.md)
- [A fork said that `current_user` has no privilege](../bugs/a-fork-says-that-current-user-has-no-privilege.md)
- [A fork's regproc goes by main's later names](../bugs/a-forks-regproc-goes-by-mains-later-names.md)
- [A function cannot return or take a catalog's row (open)](../bugs/a-function-cannot-return-or-take-a-catalogs-row.md)
- [A function passed over the session's temporary table, and wrote the real one](../bugs/a-function-passes-over-the-sessions-temporary-table-and-writes-the-real-one.md)
- [A function that sets search_path cannot pass the row of a view that builds a query](../bugs/a-function-that-sets-search-path-cannot-pass-the-row-of-a-view-that-builds-a-query.md)
- [A helper of a function that sets search_path wrote the wrong table](../bugs/a-helper-of-a-function-that-sets-search-path-writes-the-wrong-table.md)
- [A labelled loop cannot fill a field of a record](../bugs/a-labelled-loop-cannot-fill-a-field-of-a-record.md)
- [`MERGE` takes its rows clause by clause](../bugs/a-merge-statement-takes-its-rows-clause-by-clause.md)
- [A MERGE's whole rows had the type record](../bugs/a-merges-whole-rows-have-the-type-record.md)
- [A fork's new database took citext for text](../bugs/a-new-database-takes-citext-for-text-once-main-has-made-the-extension-again.md)
- [A privilege function cannot take a role and a set of schemas](../bugs/a-privilege-function-cannot-take-a-role-and-a-set-of-schemas.md)
- [A privilege function could not take a set](../bugs/a-privilege-function-cannot-take-a-set.md)
- [A privilege function gave one row for a set](../bugs/a-privilege-function-gives-one-row-for-a-set.md)
- [A procedure that asyncpg called looped over rows that it had changed](../bugs/a-procedure-that-asyncpg-calls-loops-over-rows-that-it-has-changed.md)
- [A regclass is a number after the revert of its table's drop](../bugs/a-regclass-is-a-number-after-the-revert-of-its-tables-drop.md)
- [A regclass that was assigned to text was stored as a number](../bugs/a-regclass-that-is-assigned-to-text-is-stored-as-a-number.md)
- [A regclass that named a fork's new table landed as a number](../bugs/a-regclass-that-names-a-forks-new-table-lands-as-a-number.md)
- [A regproc does not follow a function that a fork renames](../bugs/a-regproc-does-not-follow-a-function-that-a-fork-renames.md)
- [A `regproc` that a refresh brought was a number](../bugs/a-regproc-that-a-refresh-brings-is-a-number.md)
- [A revert missed a `regclass` in a composite, or of an index or a row type](../bugs/a-revert-misses-a-regclass-in-a-composite-or-of-an-index-or-row-type.md)
- [A routine cannot cast a nested array that needs a user's cast (open)](../bugs/a-routine-cannot-cast-a-nested-array-that-needs-a-users-cast.md)
- [A routine could not read an array of a domain into a variable](../bugs/a-routine-cannot-read-an-array-of-a-domain-into-a-variable.md)
- [A row with an array of a checked domain cannot come from a record (open)](../bugs/a-row-with-an-array-of-a-checked-domain-cannot-come-from-a-record.md)
- [A SERIALIZABLE transaction's first statement failed on its third attempt](../bugs/a-statement-that-is-run-again-has-its-effects-once.md)
- [A subquery of `TABLE` loses its column's name beside a regclass](../bugs/a-subquery-of-table-loses-its-columns-name-beside-a-regclass.md)
- [A temporary table's index runs main's later function](../bugs/a-temporary-tables-index-runs-mains-later-function.md)
- [A temporary table's trigger ignores a function's search path](../bugs/a-temporary-tables-trigger-ignores-a-functions-search-path.md)
- [A temporary view fails once a table that hid another is dropped (open)](../bugs/a-temporary-view-fails-once-a-table-that-hid-another-is-dropped.md)
- [A temporary view or trigger is refused where its function's names change (open)](../bugs/a-temporary-view-or-trigger-is-refused-where-its-functions-names-change.md)
- [A temporary view over another passed over a later temporary table](../bugs/a-temporary-view-over-another-passes-over-a-later-temporary-table.md)
- [A temporary view's function passes over a later temporary table](../bugs/a-temporary-views-function-passes-over-a-later-temporary-table.md)
- [A trigger's array of a domain is checked against main's later rows](../bugs/a-triggers-array-of-a-domain-is-checked-against-mains-later-rows.md)
- [A trigger's whole row was checked against main's later rows](../bugs/a-triggers-whole-row-is-checked-against-mains-later-rows.md)
- [A unique index on the whole row stops a branch's writes (open)](../bugs/a-unique-index-on-the-whole-row-stops-a-branchs-writes.md)
- [A cast of the user's stopped routines that cast a set](../bugs/a-users-cast-stops-routines-that-cast-a-set.md)
- [A variable stood in for a column of a grouped star](../bugs/a-variable-stands-in-for-a-column-of-a-grouped-star.md)
- [A view lost its row type for a helper's EXTRACT](../bugs/a-view-loses-its-row-type-for-a-helpers-extract.md)
- [A view's helper finds a function, sequence or type that is not on the path (open)](../bugs/a-views-helper-found-a-function-or-sequence-that-was-not-on-the-path.md)
- [A view's helper missed an overload on a function's search path](../bugs/a-views-helper-misses-an-overload-on-a-functions-search-path.md)
- [A view's helper that builds its query read the wrong table](../bugs/a-views-helper-that-builds-its-query-reads-the-wrong-table.md)
- [An added column's default was computed in the scratch database](../bugs/added-columns-default-is-computed-in-the-scratch-database.md)
- [An explicit cast of an operand of unknown type ran main's later function](../bugs/an-explicit-cast-of-an-untyped-operand-runs-mains-later-function.md)
- [`DO NOTHING` did not wait for the removal of the row that it met](../bugs/an-insert-does-not-wait-for-the-removal-of-the-row-that-it-meets.md)
- [An upsert failed on an index of a row that it did not insert](../bugs/an-upsert-fails-on-an-index-of-a-row-that-it-does-not-insert.md)
- [An upsert fires its statement triggers in another order](../bugs/an-upsert-fires-its-statement-triggers-in-another-order.md)
- [An upsert in a function took a variable for the column of its name](../bugs/an-upsert-in-a-function-takes-a-variable-for-the-column-of-its-name.md)
- [An upsert misses a temporary table's index on your operator and cast](../bugs/an-upsert-misses-a-temporary-tables-index-on-your-operator-and-cast.md)
- [An upsert misses an index on a numeric with no scale](../bugs/an-upsert-misses-an-index-on-a-numeric-with-no-scale.md)
- [An upsert missed an index on an array or a needless cast](../bugs/an-upsert-misses-an-index-on-an-array-or-a-needless-cast.md)
- [An upsert misses an index that only its values imply](../bugs/an-upsert-misses-an-index-that-only-its-values-imply.md)
- [An upsert missed an index that PostgreSQL spells in another way](../bugs/an-upsert-misses-an-index-that-postgresql-spells-in-another-way.md)
- [An upsert misses an index with CASE, BETWEEN or IN](../bugs/an-upsert-misses-an-index-with-case-between-or-in.md)
- [An upsert of several rows inserted before it updated](../bugs/an-upsert-of-several-rows-inserts-before-it-updates.md)
- [An upsert overwrote a row that it met in an index on a cast](../bugs/an-upsert-overwrites-a-row-that-it-meets-in-an-index-on-a-cast.md)
- [An upsert takes a cast that drops a length for the column](../bugs/an-upsert-takes-a-cast-that-drops-a-length-for-the-column.md)
- [Any cast on main stopped forks writing a row to a composite column](../bugs/any-cast-on-main-stops-forks-writing-a-row-to-a-composite-column.md)
- [An array of a domain was checked against main's later rows](../bugs/array-of-a-domain-is-checked-against-mains-later-rows.md)
- [Assigning a field of a record fails at its third row type (open)](../bugs/assigning-a-field-of-a-record-fails-at-its-third-row-type.md)
- [Assigning a field of a record fails once its type changes](../bugs/assigning-a-field-of-a-record-fails-once-its-type-changes.md)
- [asyncpg cannot read a row with a domain in a fork](../bugs/asyncpg-cannot-read-a-row-with-a-domain-in-a-fork.md)
- [asyncpg cannot read a table's row type in a fork](../bugs/asyncpg-cannot-read-a-tables-row-type-in-a-fork.md)
- [asyncpg could not read an enum after a refresh](../bugs/asyncpg-cannot-read-an-enum-after-a-refresh.md)
- [A block that sets a varying setting cannot add a column](../bugs/block-that-sets-a-varying-setting-cannot-add-a-column.md)
- [A block that sets a varying setting cannot add a computed default](../bugs/block-that-sets-a-varying-setting-cannot-add-a-computed-default.md)
- [A body that was translated earlier named a type that main made later](../bugs/body-translated-earlier-names-a-type-that-main-made-later.md)
- [A bulk update never ended beside a heartbeat](../bugs/bulk-update-never-ends-while-one-row-has-a-heartbeat.md)
- [A cast to a domain ran main's function on main's rows](../bugs/cast-to-a-domain-is-checked-against-mains-later-rows.md)
- [A cast to a domain ran main's version of its check](../bugs/cast-to-a-domain-runs-mains-version-of-its-check.md)
- [A fork's catalogs printed constants in another style](../bugs/catalogs-print-defaults-in-another-interval-style.md)
- [Changing a cast's function on main stops all of a fork's routines](../bugs/changing-a-casts-function-on-main-stops-all-of-a-forks-routines.md)
- [A definition compared `citext` as `text` in a fork](../bugs/citext-check-and-trigger-follow-the-sessions-search-path.md)
- [Code that a translation runs ignores a cancel](../bugs/code-that-a-translation-runs-ignores-a-cancel.md)
- [Code that named the clock failed a transaction again and again](../bugs/code-that-names-the-clock-fails-a-transaction-again-and-again.md)
- [Converting a temporary table's column runs main's later function](../bugs/converting-a-temporary-tables-column-runs-mains-later-function.md)
- [`COPY FROM` failed with 40001 where another statement would be run again](../bugs/copy-fails-with-40001-when-a-trigger-has-execute-or-meets-a-writer.md)
- [A default that a block added missed the block's settings](../bugs/default-added-in-a-block-misses-the-blocks-settings.md)
- [A default that named its sequence as text failed every write in a fork](../bugs/default-that-names-its-sequence-as-text-fails-every-write-in-a-fork.md)
- [Deleting a parent did not wait for its child's removal](../bugs/deleting-a-parent-does-not-wait-for-its-childs-removal.md)
- [Discarding a sibling failed a fork's REPEATABLE READ transaction](../bugs/discarding-a-sibling-fails-a-forks-repeatable-read-transaction.md)
- [A function did not see a fork's other database](../bugs/do-block-does-not-see-a-forks-other-database.md)
- [`DO NOTHING` deadlocks over locked rows of a table without a key (open)](../bugs/do-nothing-deadlocks-over-locked-rows-of-a-table-without-a-key.md)
- [`DO NOTHING` passed over a row that its snapshot could not see](../bugs/do-nothing-passes-over-a-row-that-its-snapshot-cannot-see.md)
- [`FOR UPDATE` in a WITH query locked too few rows](../bugs/for-update-in-a-with-query-locks-too-few-rows.md)
- [A fork accepted a row that a broken check fails on main](../bugs/fork-accepts-a-row-that-a-broken-check-fails-on-main.md)
- [A fork cannot write a unique column of an old citext](../bugs/fork-cannot-write-a-unique-column-of-an-old-citext.md)
- [A fork cannot write under a unique expression of type cube](../bugs/fork-cannot-write-under-a-unique-expression-of-type-cube.md)
- [A fork compared constants by a collation that main had made later](../bugs/fork-compares-constants-by-a-collation-that-main-made-later.md)
- [A fork could use a type that main made later](../bugs/fork-sees-a-type-and-a-table-that-main-made-later.md)
- [A fork still cast to an enum's old name](../bugs/fork-still-casts-to-an-enums-old-name.md)
- [A fork could use a collation, a text search configuration and a range type that main made later](../bugs/fork-uses-a-collation-a-search-configuration-and-a-range-that-main-made-later.md)
- [A function could not make a temporary table with a serial column](../bugs/function-cannot-make-a-temporary-table-with-a-serial-column.md)
- [A function in a fork still casts to an enum's old name](../bugs/function-in-a-fork-still-casts-to-an-enums-old-name.md)
- [A function named within a word of a cast's stopped a fork's routines](../bugs/function-named-within-a-word-of-a-cast-stops-a-forks-routines.md)
- [A name that touched a dollar quote was not seen](../bugs/function-whose-body-ends-with-a-tables-name-cannot-be-created-in-a-fork.md)
- [`GROUP BY` of a key changed rollups, and sums over an inheritance tree](../bugs/group-by-a-key-changes-rollups-and-inherited-sums.md)
- [Grouping by a key failed under some stars](../bugs/grouping-by-a-key-fails-under-some-stars.md)
- [Grouping by a key failed under the star of a whole row](../bugs/grouping-by-a-key-fails-under-the-star-of-a-whole-row.md)
- [Grouping by a key mistook uses of a `json` column](../bugs/grouping-by-a-key-mistakes-a-json-column.md)
- [A handler in a fork's function misses a type that does not exist](../bugs/handler-in-a-forks-function-misses-a-type-that-does-not-exist.md)
- [A handler misses a type that does not exist in a declaration or a loop](../bugs/handler-misses-a-type-that-does-not-exist-in-a-declaration-or-a-loop.md)
- [A handler misses a type that does not exist in ASSERT or a CASE's value (open)](../bugs/handler-misses-a-type-that-does-not-exist-in-an-assert-or-a-cases-value.md)
- [pg_input_is_valid does not know a fork's type](../bugs/input-check-does-not-know-a-forks-type.md)
- [`LIMIT` cut short an aggregate inside a subquery](../bugs/limit-cuts-short-an-aggregate-that-is-inside-a-subquery.md)
- [A locking cursor returned a changed copy of equal rows](../bugs/locking-cursor-returns-a-changed-copy-of-equal-rows.md)
- [A locking cursor returned a changed row of a keyless table](../bugs/locking-cursor-returns-a-changed-row-of-a-keyless-table.md)
- [A locking cursor returned a row that its transaction had since changed](../bugs/locking-cursor-returns-a-row-that-it-has-changed.md)
- [A new database could not use an extension in a schema of its own](../bugs/new-database-may-not-use-an-extension-in-its-own-schema.md)
- [`'now'` was later than `now()` in a transaction that was begun again](../bugs/now-as-text-is-later-than-now-in-a-transaction-that-was-begun-again.md)
- [`pg_dump` 18 of a fork failed](../bugs/pg-dump-of-a-fork-fails-unless-it-leaves-out-the-rows.md)
- [`pg_locks` showed other keys for advisory locks](../bugs/pg-locks-shows-other-keys-for-advisory-locks.md)
- [`pg_sequence_parameters` was denied in a fork](../bugs/pg-sequence-parameters-is-denied-in-a-fork.md)
- [`pg_typeof` of a polymorphic result gave a domain's base type](../bugs/pg-typeof-of-a-polymorphic-result-gives-a-domains-base-type.md)
- [PL/pgSQL read a later `'now'` from text with no cast](../bugs/plpgsql-reads-a-later-now-from-text-with-no-cast.md)
- [PL/pgSQL rounded a later `'now'`](../bugs/plpgsql-rounds-a-later-now.md)
- [A procedure with `EXECUTE` and `COMMIT` stopped half done](../bugs/procedure-with-execute-and-commit-stops-half-done.md)
- [`quote_all_identifiers` made every write in a fork fail](../bugs/quote-all-identifiers-makes-every-write-fail.md)
- [READ COMMITTED fails with 40001 once rows have been sent](../bugs/read-committed-fails-with-40001-once-rows-have-been-sent.md)
- [A read-only session dropped a fork's database](../bugs/read-only-session-drops-a-forks-database.md)
- [SERIALIZABLE allowed write skew under `quote_all_identifiers`](../bugs/serializable-allows-write-skew-under-quote-all-identifiers.md)
- [Some forms of grouping by a key failed](../bugs/some-forms-of-grouping-by-a-key-fail.md)
- [A table with an `isn` key could not be written in a fork](../bugs/table-with-an-isbn-key-cannot-be-written-in-a-fork.md)
- [An UPDATE by key could not break a deferrable unique constraint for a moment](../bugs/update-by-key-cannot-use-a-deferrable-unique-constraint.md)
- [An update of other columns recomputes a stored column](../bugs/update-of-other-columns-recomputes-a-stored-column.md)
- [A definition compared `citext` as `text` in a fork](../bugs/view-that-joins-using-a-citext-column-loses-its-rows.md)
- [A view WITH ORDINALITY of a function could not be read, or read the wrong column](../bugs/view-with-ordinality-of-a-function-cannot-be-read.md)
- [A view of ROWS FROM several functions read another column](../bugs/view-with-ordinality-of-several-functions-reads-another-column.md)
- [A whole row under a `GROUP BY` of its key failed](../bugs/whole-row-under-a-group-by-its-key-fails.md)
