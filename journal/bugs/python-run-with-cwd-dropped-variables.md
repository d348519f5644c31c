# Python's run with cwd dropped variables

**How it showed.** With `cwd`, a command did not get a variable such as `log.level`.

**Found by.** The tester of [the fix for `cwd`](python-run-ignored-cwd.md).

**Cause.** A shell changed the directory, and passed on only the variables whose names it allows.

**Fix.** `tine run` changes it, by a hidden flag. `env -C` was set aside: BusyBox lacks it, and `env` takes a command with `=` in its name for a variable.

**Test.** `test/bugs/assorted/B-python-run-with-cwd-drops-variables`.

**Cost.** `cwd` needs a `tine` as new as the client. An older one refuses the flag.

**Tried afterwards.** Sixteen values of `cwd` held, with links, `link/..`, a loop, a file, a comma and bytes. A script with no `#!` line, which the shell used to run, now gives 126, as `subprocess.run` refuses it too.
