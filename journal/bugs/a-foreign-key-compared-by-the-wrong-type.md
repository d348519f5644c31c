# A foreign key compared by the wrong type

**Showed.** A fork deleted a `char(3)` parent whose `text` child had trailing spaces.

**Found by.** An independent test of SQL through the door (a model's).

**Cause.** The key's operator was named without its types, so SQL chose another. The same held for `char` to `varchar`, and for a number to `real`. The first fix failed: the deparser prints `pg_catalog.bpchar` as `char`, which also cut a user's cast to one character.

**Fix.** The child's value is cast, in writes, in a new key's validation and in a merge's check. The printer keeps `bpchar`.

**Test.** `sql/B-a-fork-deletes-a-char-key-that-a-padded-text-column-refers-to`, `mixed_keys.sql`.

**Cost.** None.
