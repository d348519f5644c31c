# A removed file read as zeros when the local disk was full

**Showed.** In a default mount, `write` and `read` of a file with no name both succeeded, and what had not fitted in `TMPDIR` read as zeros.

**Found by.** An independent test of the mounts (a model's).

**Cause.** A failed write to the local copy was reported to writers only, and the copy was extended all the same.

**Fix.** The node keeps that failure, in the mount's journal too, and every read that reaches the mount returns it.

**Test.** `test/bugs/files/B-a-removed-open-file-reads-zeros-when-the-local-disk-is-full`

**Cost.** The part that did fit cannot be read either.
