# An export lacks an extension that main has since dropped (open)

**Showed.** A snapshot had an index of `pg_trgm`'s, and main dropped that extension. The snapshot's export succeeded, and did not load.

**Found by.** The tester of the operator's tools.

**Cause.** The script makes the extensions that main has at the time of the export.

**Not fixed.** It was only read, and nothing was built. The descriptions that an export reads name no extensions, so it cannot tell which are missing.
Refusing a table whose column has lost its type would cover one form of it, but would keep back rows that load once the extension is made by hand.

**Test.** The script of this name in `test/bugs/operating`, marked as open.
