# A callee's `EXECUTE` stops a procedure after a commit

**How it shows.** A procedure that commits in a loop, and calls a function or procedure that executes a new text each time, does the first step and fails with `0A000`. 0.4.0 does the same.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** A new text is translated by running the statement again, which cannot follow a commit. The refusal beforehand reads only the body that commits.

**At first it was left.** Refusing each procedure that can reach any `EXECUTE`, as through an audit trigger, would refuse many that work. So would refusing only those that call such a function by name, whose text is often the same each time.
A real fix has the door translate a text while the statement waits, and needs a second way into the backend that a branch cannot forge. No change was tried.

**Fix.** The statement [waits](../awaited-texts.md) for the translation.

**Test.** `test/sql/testdata/scripts/awaited.sql`
