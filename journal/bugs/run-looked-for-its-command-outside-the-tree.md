# Run looked for its command outside the tree

**How it showed.** `PATH=.venv/bin:$PATH tine run work -- uname` ran the machine's program, and not the tree's. A program that only the tree had gave 127.

**Found by.** A tester of the clients.

**Cause.** `exec.Command` searches `PATH` at once, from the directory of `tine` itself.

**Fix.** `lookPath` takes relative and empty entries from where the command starts, as a shell there would.

**Test.** `test/bugs/assorted/B-run-looks-for-its-command-outside-the-tree`.

**Cost.** With such an entry, even a stray colon, the tree's program can now come before the machine's. It already did for all that the command ran in turn.

**Tried afterwards.** Relative and empty entries held, also from a `cwd` that is a link. A directory, or a file that cannot be run, with the name of the command was passed over.
