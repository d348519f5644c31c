# Generated keys failed in a copied table once main altered the sequence

**Seen.** Main widened an identity key, a fork took main, and each insert failed with `relation "tine_rows.l3" does not exist`.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** `tine.last_held` named the live view and the history of every table in one query. A table that a branch has made or copied has neither, and a false `WHERE` does not keep a name from being looked up.

**Fix.** It reads those two in a statement of their own, and only if the table has a history.

**Test.** `test/bugs/migrations/D-insert-fails-after-a-refresh-once-main-widened-an-identity`.

**Cost.** None.
