# A procedure with `EXECUTE` and `COMMIT` stopped half done

**How it showed.** It committed one step of three, and failed with 40001, which invites a repeat.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A new text is translated by running the statement again, which cannot follow a commit.

**Fix.** A body is refused before it starts if an `EXECUTE` follows a `COMMIT`, or if a loop has both and assigns a variable of the text. A new text that a callee or a trigger meets after a commit fails with `0A000`.

**Test.** `test/bugs/sql/B-procedure-with-execute-and-commit-stops-half-done`

**Cost.** Such procedures do not run in a branch. A loop that executes one text and commits still does.

**Tried afterwards.** Fourteen procedures and blocks. Batches with one text work. The refusal also hits a loop that assigns the same text each time, and an `EXECUTE` on a path that commits nothing, both of which 0.4.0 ran. Callees still stop half done (`a-callees-execute-stops-a-procedure-after-a-commit.md`). The script also passes on a row host.
