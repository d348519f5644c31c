# A fork that has drawn further repeats main's numbers

**Showed.** A fork made a table with a serial column, landed, inserted a row and took main. It and main then both drew 2, and the next merge put both on main. The column was no key, so nothing conflicted.

**Found by.** Whoever fixed refreshes, by reading. A tester then confirmed it.

**Cause.** A fork [keeps its own copy of a landed sequence](fork-and-main-draw-the-same-numbers-once-its-sequence-has-landed.md) while it has drawn further than main, or it would repeat its own keys.

**Fix.** The refresh draws from main's copy until that is past the fork's (`passOwn`), and the fork goes over to it. That was once rejected, since a branch could use up main's sequence. So it draws only what a branch may draw anyway, within the first half of the sequence, and 100,000 keys at most.

**Test.** The script of this name in `test/bugs/migrations`.

**Cost.** A refresh can leave a gap in main's numbers, as a fork's own draws do.

**Not covered.** [A fork that is further ahead](fork-that-is-far-ahead-repeats-mains-numbers.md).

**Tried afterwards.** It held with two row hosts: in three random histories of five forks and main, with a cache and a negative increment, none of 1,527 numbers was repeated, against 508 before. It also held through a dry run and a revert of the refresh, and its test passes on PostgreSQL 15.
