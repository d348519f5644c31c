# Combining refused a file that a third branch's merged parent had written

**Showed.** A branch wrote an object, forked a child and landed. Main and a later fork both took the child, and changed lines that were apart. `--combine` said that an earlier merge had left out a change, though none had.

**Found by.** Whoever traced `TestRandomTrees`, at seed 21.

**Cause.** The child's cut is a base, and shows the parent's version. A plan does not list what both sides inherit as received, so neither seemed to have seen that version.

**Fix.** The plan lists such ancestors of a base, with both sides' gaps in them (`Merge.Alike`).

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** None.
