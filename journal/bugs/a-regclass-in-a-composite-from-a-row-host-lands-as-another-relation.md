# A `regclass` in a composite from a row host lands as another relation (open)

**Showed.** A fork on a row host entered two of main's tables in a `regclass` field of a composite value. One landed naming a table of Tine's own. With ten tables the merge did not end in the 8 s that it was given.

**Found by.** Whoever fixed [a plain `regclass`](a-regclass-from-a-row-host-lands-as-another-relation.md), by reading. The tester of that fix made it happen.

**Cause.** By reading: `shipment.Value` in `store/mirror.go` sends numbers only for a column that is itself a `regclass` or an array of them. A composite goes as text, which the host spells by its own `pg_class`.

**Not fixed.** No fix was tried.

**Test.** The script of this name in `test/bugs/merges`, marked as open. It takes either outcome as the bug, and has shown the merge that does not end. It waits only 4 s, which is too short for a case that must pass.
