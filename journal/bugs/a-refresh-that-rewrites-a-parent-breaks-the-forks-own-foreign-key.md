# A refresh that rewrote a parent broke the fork's own foreign key

**Showed.** A fork added a foreign key and wrote no row. Main rewrote the parent's keys. The refresh landed, and left an orphan under a valid key.

**Found by.** The tester of the core.

**Cause.** Validation was skipped where the rows were all the source's, as if it had checked them. It never had that key.

**Fix.** A foreign key that the source does not have alike is validated all the same.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** Such a refresh reads both tables.

**Tried afterwards.** Rewrites that keep the parents landed beside a fork's `NOT VALID` key, its new child table, and a `citext` key.
