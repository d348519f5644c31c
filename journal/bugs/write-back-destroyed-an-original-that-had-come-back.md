# Write-back destroyed an original that had come back

**Showed.** A directory was moved away and back, with a rescan after each. An earlier fork read its file again, until main edited it.

**Found by.** An independent test of the operator's tools (a model's).

**Cause.** The first rescan dropped the only record of the original. The second gave the same file other extents, and write-back copied only those.

**Fix.** The ledger remembers an original that leaves uncopied, for as long as a branch points into it. Reads recognise it by its digest, and write-back copies it if the path has its contents. That also covers a file that could not be read during a rescan, or is restored from a backup after one.

**Test.** `test/bugs/operating/A-write-back-destroys-a-forks-original-that-a-rescan-has-adopted-again`, `TestOriginalThatComesBackIsKept`.

**Cost.** One more read of the ledger for each path that is replaced.
