# A fork cannot write a unique column of an old citext

**Showed.** With citext 1.4 or 1.5, or hstore 1.4, a fork's insert into a table with a unique column of that type failed with "could not identify an extended hash function".

**Found by.** Whoever tried to break the fix to [extensions on row hosts](row-host-stalls-on-an-older-version-of-citext.md). On main's server it is older than that fix.
On a host the insert with hstore 1.4 used to work, since the host had the default version. It now gets main's.

**Cause.** By reading, unique values are hashed with `hash_record_extended` (`views/value.go`), which these versions do not support.

**Open.** No fix was tried. With citext 1.6 it works.

**Test.** The script of this name in `test/bugs/sql`.
