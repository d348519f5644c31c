# A forgotten file stayed straddled

**How it showed.** Long after a reset, a local mount that was short of memory failed the first overwrite of a file with `ESTALE`.

**Found by.** An independent test (a model's).

**Cause.** A reset marks the files in which an overwrite may be under way, and scouts clear those that the kernel knows. If it forgot one first, the mark stayed.

**Fix.** Forgetting a file clears the mark, since no call can be under way in it. It costs nothing.

**Test.** `D-long-after-a-reset-a-local-mount-that-is-short-of-memory-refuses-writes-to-files-opened-afresh`.
