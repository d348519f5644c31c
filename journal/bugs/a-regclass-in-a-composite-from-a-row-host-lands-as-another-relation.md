# A `regclass` in a composite from a row host lands as another relation

**Showed.** A fork on a row host entered two of main's tables in a `regclass` field of a composite value. One landed naming a table of Tine's own. With ten tables the merge did not end in the 8 s that it was given.

**Found by.** Whoever fixed [a plain `regclass`](a-regclass-from-a-row-host-lands-as-another-relation.md), by reading. The tester of that fix made it happen.

**Cause.** A mirror sent numbers only for a column that is itself a `regclass` or an array of them. A composite went as text, which the host spelled by its own `pg_class`.

**Fix.** The mirror reads what a table's types are made of, and writes the text of such a value itself, with a number for each `regclass` at any depth. Arrays keep their bounds.

**Test.** The script of this name in `test/bugs/merges`. It used to wait 4 s for the merge, which suits only a case that must fail; it now waits 30 s, and checks nested values too.

**Cost.** One more query for each mirrored table that has a column of a type that is not built in.

**Tried afterwards.** The case as it first stood, with its limit of 4 s, passed once too. Rows with `citext`, `hstore`, a domain and an enum still landed from a row host.
