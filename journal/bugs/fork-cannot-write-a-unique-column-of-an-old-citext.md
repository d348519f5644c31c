# A fork cannot write a unique column of an old citext

**Showed.** With citext 1.4 or 1.5, or hstore 1.4, a fork's insert into a table with a unique column of that type failed with "could not identify an extended hash function".

**Found by.** Whoever tried to break the fix to [extensions on row hosts](row-host-stalls-on-an-older-version-of-citext.md). On main's server it is older than that fix.
On a host the insert with hstore 1.4 used to work, since the host had the default version. It now gets main's.

**Cause.** The locks of keys and unique values are named by `hash_record_extended`, which these versions do not support.

**Fix.** Such a value, an array of them, or an index's expression of an extension's type goes through `hash_record` first. That holds for every version, so the locks keep their names when main updates the extension under a fork.

**Test.** The script of this name in `test/bugs/sql`.

**Cost.** Such values have 32 bits of hash, so two different ones share a lock once in four billion.

**Tried afterwards.** Keys and unique values of `citext`, its domains and arrays, and `hstore` held on 18. On 15 with a row host, two sessions that wrote equal values spelled differently waited and failed as in PostgreSQL. A unique index on an expression of type `cube` was [another bug](fork-cannot-write-under-a-unique-expression-of-type-cube.md).
