# A fork followed moves of types and collations that were not its own

**Showed.** Main replaced an enum, domain or collation under its own name, and a fork then took main. Its new columns and its comparisons had the old one: `max` gave another label, a domain's old check held, and `'a' = 'A'` was false.
A fork also saw a type that main had made after it, once main renamed or dropped that. And a new `citext` column was silently text if main had dropped the extension and made it again.

**Found by.** The tester of clients and migrations.

**Cause.** `Catalog.Moved` notes every later move of a name that the catalog does not describe, whether or not the fork ever had it, and the notes outlived a refresh. DDL followed even those of types that were lost.

**Fix.** [A described type comes first](a-refresh-that-brings-a-table-fails-when-main-replaces-its-enum.md). A merge that brings a later main drops the notes that its source lacks, unless a column or the fork's own changes use them (`ddl.Overtaken`), and its generation records that.
A note that leads to an enum, domain or composite type is not followed by a query (`hideMovedType`). A column or type of a lost one is refused.

**Test.** In `test/bugs/migrations`: the four scripts with `a-refreshed-fork` in their names, `B-fork-sees-a-later-type-of-mains-once-main-drops-or-renames-it` and `B-a-forks-new-column-is-text-once-main-has-made-its-extension-again`.

**Cost.** A generation's record has a new, optional field.

**Not covered.** A fork whose own table has the old collation goes on meaning that one by the name. Reverting the refresh does not bring the notes back. A range type or collation that main made after the fork is still found by its name.

**Tried afterwards.** It held for children, a replaced range type, an extension made again, and names that main moves again after the refresh. Its tests pass on PostgreSQL 15. It [broke the revert of such a refresh](revert-of-a-refresh-leaves-a-fork-with-mains-later-collation.md).
