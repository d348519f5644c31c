# A refresh brought a row on which an index's replaced function fails

**Showed.** A fork replaced an indexed function, and main wrote a row on which the new one fails. The fork could not insert that row, but its refresh landed it.

**Found by.** Whoever fixed [the same for a new index](a-refresh-brings-an-index-of-your-function-that-fails-on-a-forks-row.md).

**Cause.** An index with one definition on both sides counted as computed by the source.

**Fix.** A merge into a branch is refused if it brings rows to such an index, and the source has another body for a function that the index names (`checkReplacedFunctions` in `land/validate.go`). A new name or new attributes do not count.

**Test.** The script of this name in `test/bugs/merges`, and `B-a-refresh-passes-over-an-indexs-replaced-function`.

**Cost.** Valid rows are refused too: `D-a-refresh-cannot-bring-rows-to-an-indexs-replaced-function`. Drop the index, and make it again afterwards.

**Not covered.** By reading: a function that the index reaches only through another function or an operator, a unique index, and the rows of a revert. The target's own rows are not checked when the source replaces the function, as PostgreSQL checks none then.

**Tried afterwards.** A tester found refreshes that landed before and were now refused, though the index computes the same: the fork had renamed a function or type that an SQL body uses, or replaced an overload that no index calls. A merge of an older fork into a newer one was refused too, if main had replaced the function between them. A column or a literal with the function's name did no harm.
