# A row host stalled on an older version of citext

**How it showed.** With main at citext 1.6, as `pg_upgrade` leaves it, the host stopped following: `cannot change name of input parameter`.

**Found by.** The tester of the operator's tools.

**Cause.** The host installed its default version, and replayed main's SQL functions over that.

**Fix.** It installs main's version if it has it, and updates when main does. The extension's marks are as before, so a host that has it already does not make it anew.

**Test.** `test/bugs/operating/C-row-host-stalls-on-an-older-version-of-citext`

**Cost.** A host that lacks main's version, or already has a later one, still replays the functions over its own.

**Tried afterwards.** The host followed twelve extensions at old versions, the update of each, and one made again at an older version. Two other bugs showed: [unique columns of old versions](fork-cannot-write-a-unique-column-of-an-old-citext.md), and [a drop under a GIN index](row-host-stalls-when-main-drops-an-extension-under-a-gin-index.md).
