# Stand-ins left a moved young blob with two copies

**Showed.** A stand-in that was paused while young blobs moved still lacked them minutes later. Very probably this was the violation of `make chaos` with seed 8103, which waits three minutes for a third copy.

**Found by.** An independent test under load (a model's).

**Cause.** The quick repair listed the IDs that were made since its last pass. A young blob reaches the store half an hour after the time in its ID, so only a full pass found it. None found one from a clock that was ahead. A listing from a silent peer also had no deadline.

**Fix.** Each server numbers the blobs as they become durable, and its peers keep a bookmark in that list. A gap in it starts a full pass. Other uses of an ID's time were read, and left: the search for uncommitted uploads can miss a late one, which the audit then finds, since it goes round all IDs; `Outgrown` is only a hint; a directory is removed only if empty, and a put makes it again; backups use none.

**Test.** `TestAMissedPutIsRepairedWhateverTheTimeInItsID`.

**Cost.** A minute's IDs in each server's memory, and a full pass over a peer that has restarted.
