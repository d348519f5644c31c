# A row host stalls when main drops an extension under a GIN index

**Showed.** Main ran `DROP EXTENSION hstore CASCADE` while a fork lived, and an `hstore` column had a GIN index. The host stopped following, with
`data type text has no default operator class for access method "gin"`. New forks on it did not answer, and an export of one hung. Discarding the older fork did not mend it within 25 seconds.
It follows with a B-tree index, or if the index is dropped first and the host has caught up with that.

**Found by.** Whoever tried to break the fix to [extensions on row hosts](row-host-stalls-on-an-older-version-of-citext.md). It is older than that fix.

**Cause.** A column whose type goes with its extension becomes text in Tine's tables, and PostgreSQL then rebuilds its indexes as they were defined. An expression such as `tags -> 'a'` stalled the host too.
On main, an index with `citext_pattern_ops` made `DROP EXTENSION citext CASCADE` itself fail.

**Fix.** The conversion first drops the mirrors of the user's indexes on that column, except plain b-trees. No fork may read such a table any more.

**Test.** The script of this name in `test/bugs/operating`, which gained both relatives.

**Cost.** None known.

**Tried afterwards.** Main dropped `ltree`, `hstore`, `cube`, `citext`, `pg_trgm` and `intarray` under GiST, GIN, hash, partial, covering and unique indexes, an exclusion constraint, an array and a domain. The host followed all nine drops.
