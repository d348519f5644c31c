# A fork's error lost a user's own `tine__`

**Showed.** `SELECT 'tine__x'::int` in a fork said that `"x"` is no integer, and a function that stored `SQLERRM` stored that. It was in no release.

**Found by.** A second reading (a model's) of [hidden names](../hidden-names.md).

**Cause.** Messages were put right by taking the prefix from every word, so that no catalog was needed.

**Fix.** A word loses it only if the branch's catalog has such a name, or where PostgreSQL prints nothing but a name: after one of Tine's schemas, or after the word `constraint`, `function` or `sequence`. The second rule serves a failure at `COMMIT` and a merge's conflict, which have no catalog at hand.
A checksum in each name was considered. It needs no catalog, but PostgreSQL derives names from hidden ones, and those would fail it.

**Test.** `sql/B-a-forks-error-drops-the-hiding-prefix-from-a-users-own-text`.

**Cost.** A value that spells the hidden name of one of the branch's own functions, types or sequences still reads as that name. A message is text, and does not say which words are values.
