# The first write after a refresh met a domain's old check

**Seen.** Main dropped a domain's constraint. After a refresh, the fork's `INSERT` of an array of that domain still broke it, until any statement on the table had succeeded.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** A statement checks that it was rewritten for the branch's present schema, but its values are read before it runs. The door looked again after errors of analysis and of data, and not after a domain's.

**Fix.** It also does after an error that names a type (`failsEarly`).

**Test.** A case of `TestARefreshLeavesAForkWhole`.

**Cost.** One more query after each value that a domain refuses.

**Wrong guess.** That the refresh had left the column with main's old copy of the type.
