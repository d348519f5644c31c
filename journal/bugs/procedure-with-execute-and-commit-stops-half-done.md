# A procedure with `EXECUTE` and `COMMIT` stopped half done

**How it showed.** It committed one step of three, and failed with 40001, which invites a repeat.

**Cause.** A new text is translated by running the statement again, which cannot follow a commit.

**Fix.** A body is refused before it starts if an `EXECUTE` follows a `COMMIT`, or if a loop has both and assigns a variable of the text. A new text that a callee or a trigger meets after a commit fails with `0A000`.

**Test.** `test/bugs/sql/B-procedure-with-execute-and-commit-stops-half-done`

**Cost.** Such procedures do not run in a branch. A loop that executes one text and commits still does.
