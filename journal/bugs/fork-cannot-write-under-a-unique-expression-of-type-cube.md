# A fork cannot write under a unique expression of type cube

**Showed.** With a unique index on `cube(x)`, each insert of a fork failed with "could not identify an extended hash function". A unique column of that type worked.

**Found by.** The tester of [the fix for an old citext](fork-cannot-write-a-unique-column-of-an-old-citext.md). It is older than that fix.

**Cause.** A unique value is locked by its hash. A column whose type has no hash function is left out, but an expression's type was not known.

**Fix.** The description of an index marks an expression whose equality cannot hash, and it is left out too. That also covers built-in types such as `bit`.
Leaving out every expression with an extension's operator was rejected, since all writers under an index of type `citext` would have waited for each other.

**Test.** The script of this name in `test/bugs/sql`.

**Cost.** An index's key has a new optional field, `unhashable`. A fork's transactions that write under such an index wait for each other, as they do for such a column.
A fork from before the upgrade lacks the mark. An array of such a type is not marked, since the equality of arrays claims to hash.
