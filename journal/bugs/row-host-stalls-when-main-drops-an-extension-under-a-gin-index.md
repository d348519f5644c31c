# A row host stalls when main drops an extension under a GIN index

**Showed.** Main ran `DROP EXTENSION hstore CASCADE` while a fork lived, and an `hstore` column had a GIN index. The host stopped following, with
`data type text has no default operator class for access method "gin"`. New forks on it did not answer, and an export of one hung. Discarding the older fork did not mend it within 25 seconds.
It follows with a B-tree index, or if the index is dropped first and the host has caught up with that.

**Found by.** Whoever tried to break the fix to [extensions on row hosts](row-host-stalls-on-an-older-version-of-citext.md). It is older than that fix.

**Cause.** Not traced. The column is kept as text for older forks, and the host seems to convert its copy while that still has the index.

**Open.** No fix was tried.

**Test.** The script of this name in `test/bugs/operating`.
