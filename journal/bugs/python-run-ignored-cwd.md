# Python's run ignored cwd

**How it showed.** `run(["sh", "-c", "rm *.c"], cwd="build")` removed the sources at the tree's root.

**Found by.** The tester of the clients and connectors.

**Cause.** `cwd` applied to `tine`, which starts its command at the root.

**Fix.** The command starts in that directory of the tree. An absolute `cwd` raises `ValueError`, since it would lead out of the branch.

**Test.** `test/bugs/assorted/B-python-run-ignores-cwd-and-works-at-the-trees-root`.

**Cost.** A program that passed an absolute `cwd`, which had no effect, must leave it out.

**Tried afterwards.** Its case failed before the fix, and passed with it on a busy machine. A `Path`, spaces, a leading dash and a missing directory held. The first fix put a shell in between, which [dropped variables](python-run-with-cwd-dropped-variables.md).
