# tine env with a bad argument left the shell on main

**How it showed.** `eval "$(tine env "$name")" && psql` went on if the variable was empty. So it did with no name, or an unknown flag.

**Found by.** The tester of [the fix for an unknown branch](a-failed-tine-env-left-the-shell-on-main.md).

**Cause.** Arguments and flags are refused before the command runs, and only the command printed `false`.

**Fix.** It is printed where the program reports its error. That tester wrote the fix.

**Test.** `test/bugs/assorted/D-tine-env-with-a-bad-argument-leaves-the-shell-on-main`.

**Cost.** None.

**Tried afterwards.** Another tester tried about 20 bad names, flags, tokens and URLs, and without `--json`, `eval` failed for all but one. With an unknown flag before the command, as in `tine --bad env work`, the program does not find `env` and prints no `false`. Other commands' errors print none either, as they should not.
