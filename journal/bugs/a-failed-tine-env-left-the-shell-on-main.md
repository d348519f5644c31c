# A failed tine env left the shell on main

**How it showed.** `eval "$(tine env work)" && psql` went on when the branch was gone, and its `DELETE` reached the branch of the previous `eval`.

**Found by.** The tester of the clients and connectors.

**Cause.** The command printed nothing, and `eval` of nothing succeeds.

**Fix.** Without `--json`, it prints `false`.

**Test.** `test/bugs/assorted/D-a-failed-tine-env-leaves-the-shell-on-main`. `TestBadInputIsRefusedAndChangesNothing` demanded no output from any command that fails, which for this one is the bug. It now demands that line of it.

**Cost.** None.

**Tried afterwards.** An unknown branch and a bad `--doors` stopped the shell. An empty or missing name, or an unknown flag, did not.

**Tried afterwards.** A wrong token, a malformed URL and no URL all made `eval` fail. With `--json`, an unknown branch printed nothing.
