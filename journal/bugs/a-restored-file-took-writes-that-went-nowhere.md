# An open file that a reset restored took writes that went nowhere

**How it showed.** A program had a file open, which was removed, and a reset brought it back. The descriptor read stepped-over contents. Its writes and `fsync` succeeded, and the file lacked them.

**Found by.** An independent test of the mounts (a model's).

**Cause.** A move compared names, and a removed file has none. The restored one became another node.

**Fix.** A file keeps up to eight paths that it has lost, and a move looks for its number there. A local mount also looks in every directory that it compares; a default mount knows only the paths that the file has had while it was open.
If it is there, the descriptor shows the new contents, and its writes and `fsync` fail with `ESTALE`. A removed file that no snapshot has goes on, as temporary files must.

**Tests.** `TestAnOpenFileThatAResetRestoresTakesNoWrites` and `test/bugs/files/B-an-open-file-whose-removal-a-reset-undoes-keeps-its-stepped-over-contents`

**Cost.** A listing for each such directory that is gone.
