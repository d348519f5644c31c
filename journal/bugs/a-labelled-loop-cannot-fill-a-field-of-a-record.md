# A labelled loop cannot fill a field of a record

**Showed.** In a fork, a function with `<<l>> FOR r.a IN ...` failed with a syntax error. It ran on main, and in the fork without the label.

**Found by.** The tester of the fixes to PL/pgSQL. It is older than those.

**Cause.** The checks that come before an assignment to a field were written between the label and its loop.

**Fix.** They, and the refusal of a target, go before the label (`writeBefore`), for `FOREACH` too.

**Test.** The script of this name in `test/bugs/sql`.

**Cost.** None.
