# A host renewed keys that main had used

**Showed.** After `RESTART IDENTITY` and exactly eight inserts on main, a new fork drew the key 2, and failed with `23505`.

**Found by.** An independent test of row hosts (a model's).

**Cause.** A host's block was renewed if main's sequence stood at its end, which it does again once it is set back and drawn as far.

**Fix.** It is renewed only if no table that the sequence gives its key has a row in the block's rest. Comparing the sequence's file would have missed `setval`.

**Test.** `test/bugs/operating/D-a-host-hands-out-old-keys-once-mains-sequence-is-back-at-their-blocks-end`.

**Cost.** One probe of an index for each renewal.
