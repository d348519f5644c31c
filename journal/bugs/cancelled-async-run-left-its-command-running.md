# A cancelled run left its command running

**How it showed.** A task that awaited `AsyncBranch.run` was cancelled, and its command ran on.

**Found by.** It was among the known issues, with no case. Whoever fixed it made the case.

**Cause.** `subprocess.run` waited on a thread, and does not give out its process.

**Fix.** The client starts the process itself, and kills it at a cancellation, as at a timeout. asyncio's own subprocesses were set aside, since they lack `text` and `encoding`.

**Test.** `test/bugs/assorted/C-cancelled-async-run-leaves-its-command-running`.

**Cost.** `input`, `capture_output`, `timeout` and `check` are handled in the client. As at a timeout, the processes that the command has started live on.

**Tried afterwards.** A tester cancelled 60 runs at random moments, half of them on local mounts. The next run in the branch always worked, and no mount or directory was left. In 46 calls with input, timeouts, `check` and bad options, the async client did as the blocking one.
