# A machine restored with its memory passed the witness

**Showed.** By reading: a node put back from a snapshot of its whole machine would vote, and take entries, although it had lost writes.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Other nodes compare a node's count of writes with their mark only when its process has started afresh, and this one has not.

**Fix.** Each Raft message tells its receiver the sender's mark for it. A node that is behind its own mark stops hearing and sending at once, and rejoins under a new id.

**Test.** `TestAMachinePutBackWithItsMemoryIsRefilled`.

**Cost.** Sixteen bytes in each batch of Raft messages.

**Not done, or wrong at first.** Having the others refuse a count that has fallen does not work: messages overtake each other, and the restored node would soon count past the mark.

**Tried afterwards.** Three nodes were paused for up to five seconds, and killed, in turn under merges. None took itself for one that had been put back.
