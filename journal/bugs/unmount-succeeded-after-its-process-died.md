# Unmount succeeded after a dead mount process had dropped a write

**How it showed.** The mount process was killed while a shell had an unclosed write. The file was empty, and `tine unmount` exited 0.

**Found by.** The tester of the clients and connectors.

**Cause.** It took a dead default mount for one that had acknowledged all that was closed. But a shell does not check `close`, and the record of earlier drops dies with the process.

**Fix.** It unmounts, and fails.

**Test.** `test/bugs/files/A-unmount-succeeds-after-a-dead-mount-process-dropped-a-write`.

**Cost.** It also fails when nothing was lost, since it cannot tell.

**Tried afterwards.** It failed and unmounted after `SIGKILL` and `SIGTERM`, for two directories at once, for a local mount, and for a discarded branch. But if the process died while the command was waiting for it, the command said that nothing was mounted, and left the mount for a second try to remove. It did so before the fix too.
