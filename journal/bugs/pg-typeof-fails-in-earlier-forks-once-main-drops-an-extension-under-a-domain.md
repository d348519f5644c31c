# pg_typeof failed in earlier forks once main dropped an extension under a domain

**Showed.** `pg_typeof` of an unrelated column failed: "type "public.citext" does not exist".

**Found by.** The tester of the operator's tools.

**Cause.** A fork's catalogs are copied from an empty build of its whole schema, and the domain could no longer be built.

**Fix.** In that build such a type is a domain over `text`, as its columns already were. DDL is not given the stand-in, since a change of it would keep it.

**Test.** The script of this name in `test/bugs/main`.

**Not covered.** A function or view that names the extension's own type still stops the build.

**Tried afterwards.** It made the catalogs [repeat text columns](catalogs-repeat-text-columns-once-main-drops-an-extension-under-a-domain.md), which is mended. A composite type with a field of the dropped type is listed as a domain.
