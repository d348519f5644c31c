# --since a snapshot declined what its branch had taken from a third

**Showed.** A winner took a third branch's later work, and landed with `--since` a snapshot that held the earlier work. A merge of the third branch then left that out, and said nothing.

**Found by.** The tester of the fixes to merges.

**Cause.** [Gaps were owed](since-declines-what-the-ancestor-took-from-a-third-branch.md) only if the base was an ancestor.

**Fix.** A snapshot declines only its own branch's writes. Those of any other are owed, so a merge that has them is a conflict.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** That conflict.

**Tried afterwards.** There was no false conflict for two winners of one snapshot, repeated landings, or a snapshot that held main's work. But [a second merge without `--since`](a-plain-merge-after-since-a-snapshot-declines-a-third-branchs-work.md) still declined the third branch's work.
