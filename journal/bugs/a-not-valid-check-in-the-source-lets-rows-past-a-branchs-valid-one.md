# A NOT VALID check in the source let rows past a branch's valid one

**Showed.** The source inserted -1, and then added `CHECK (a > 0) NOT VALID`. The target had a valid check of that text, and the row landed. So did one after the target had swapped two columns' names, and made its check again.

**Found by.** The tester of the core.

**Cause.** A merge skipped each condition whose text the source had too.

**Fix.** One that is `NOT VALID` counts only if the target's is too, or if the base has it. None counts once a column's name has passed to another.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** Those conditions are now evaluated. If one calls your function, the merge into a branch is refused.

**Tried afterwards.** Rows from before a `NOT VALID` check still landed with it, in refreshes and between branches. The guard for passed names refused a valid refresh, which [is mended](a-refresh-is-refused-beside-a-looser-domain-or-a-renamed-column.md).
