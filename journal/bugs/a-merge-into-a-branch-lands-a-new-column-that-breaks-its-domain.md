# A merge into a branch landed a new column that broke its domain

**Showed.** The source added a column of a domain with the default -5, and the target had that domain refuse negative values. The merge landed, and so did the reverse.

**Found by.** The tester of the core.

**Cause.** A change to a domain was refused only beside written rows. A new column gives every row a value, and writes none.

**Fix.** It is refused too if the domain has gained a constraint, and the other side has added a column of it, or given one that type.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** That refusal, even if the values would pass. Merge into main, which checks them.

**Tried afterwards.** A new column of another type lands.
It also refused a domain that had only lost a check or gained a default, which [is mended](a-refresh-is-refused-beside-a-looser-domain-or-a-renamed-column.md).
