# --since lands a row without a key twice, if main has it

**Showed.** `prepared` landed in main. Its fork took main's changes, and landed with `--since prepared` in a branch that lacked them. Prepared's row landed although it was left out, and again with prepared's merge.

**Found by.** The tester of the fixes to `--since`, with random histories. It is older than those fixes.

**Cause.** By reading: main's rows without a key do not say who wrote them, so they land as main's. The target gets no receipt for prepared.

**Still open.** No fix was built. Refusing whenever main has taken the ancestor would also refuse the merges that have no such row. Merge main into the target first.

**Test.** The script of this name in `test/bugs/merges`, marked as open.
