# A fork's catalogs repeated text columns once main dropped an extension under a domain

**Showed.** In an earlier fork, `information_schema.columns` listed each `text` column of any table several times, also with the domain as its type. Such a query used to fail.

**Found by.** The tester of [the fix that caused it](pg-typeof-fails-in-earlier-forks-once-main-drops-an-extension-under-a-domain.md). No release has it.

**Cause.** A type in the copied catalogs takes the OID of the real type that stands for it. For one that went with an extension that is `text`, so rows of `pg_type` shared an OID.

**Fix.** Such a type gets a number of its own.

**Test.** The script of this name in `test/bugs/main`.

**Cost.** None.
