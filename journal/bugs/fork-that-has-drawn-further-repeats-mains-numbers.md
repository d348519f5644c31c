# A fork that has drawn further repeats main's numbers

**Showed.** A fork made a table with a serial column, landed, inserted a row and took main. It and main then both drew 2, and the next merge put both on main. The column was no key, so nothing conflicted.

**Found by.** Whoever fixed refreshes, by reading. A tester then confirmed it.

**Cause.** A fork [keeps its own copy of a landed sequence](fork-and-main-draw-the-same-numbers-once-its-sequence-has-landed.md) while it has drawn further than main, or it would repeat its own keys.

**Fix.** None was tried. It is open.

**Test.** `test/bugs/migrations/B-fork-that-has-drawn-further-repeats-mains-numbers`, marked as open. It passes if main makes the table.
