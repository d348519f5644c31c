# Python's run with a shell ran nothing, and succeeded

**How it showed.** `branch.run("exit 1", shell=True)` returned 0, so the merge queue landed a winner unchecked.

**Found by.** The tester of the clients and connectors.

**Cause.** The options went to the `subprocess.run` of `tine` itself. The shell ran a bare `tine`, which prints its help.

**Fix.** `shell` and `executable` are folded into the command, and a string is one word. A blocking `Queue` also refuses a check that returns an awaitable, which it took for a pass; the tester found that by reading.

**Test.** `test/bugs/assorted/B-python-run-with-a-shell-runs-nothing-and-succeeds`.

**Cost.** With `executable`, the command's own name is that of the executable.

**Tried afterwards.** Its case failed before the fix, and passed with it on a busy machine. `executable`, a list with `shell`, and words given as bytes or paths held.
