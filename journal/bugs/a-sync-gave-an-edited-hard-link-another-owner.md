# A sync gave an edited hard link another owner

**How it showed.** An edited file with two names got its directory's owner, and lost its extended attributes.

**Found by.** An independent test of the clients (a model's).

**Cause.** To part it from its other name, it was removed and made again.

**Fix.** One op, `Replace`, gives the name a copy of its file.

**Test.** `test/bugs/files/B-a-sync-gives-an-edited-hard-link-another-owner`.

**Cost.** A new verb in the file protocol.
