# A branch took a joined row on which an index of the user's function fails

**Showed.** Two sides each changed one input of an indexed function. `--combine` landed the joined row in a branch, though the function fails on it. Main refused it.

**Found by.** Whoever fixed [the same for a new index](a-refresh-brings-an-index-of-your-function-that-fails-on-a-forks-row.md).

**Cause.** A merge between branches cannot run the user's functions. Only unique and exclusion indexes kept it from joining.

**Fix.** A row stays a conflict if each side changed a column that such an index may read (`opaqueIndexes` in `land/combine.go`). Otherwise one side has already computed the index on those values, and the row is joined as before.

**What failed.** The first version looked for the columns with `ddl.Named`, which finds only qualified names.

**Test.** The script of this name in `test/bugs/merges`, and `B-a-branch-joins-the-inputs-of-an-index-of-your-function`.

**Cost.** Valid rows are conflicts too: `D-a-branch-cannot-join-the-inputs-of-an-index-of-your-function`.

**Tried afterwards.** A tester combined rows under eight indexes, on built-in and extension functions, on an enum, and on a function of the user's whose input only one side had changed. All were joined as before.
