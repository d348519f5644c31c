# An export lacked an extension that main had since dropped

**Showed.** A snapshot had an index of `pg_trgm`'s, and main dropped that extension. The snapshot's export succeeded, and did not load.

**Found by.** The tester of the operator's tools.

**Cause.** The script made the extensions that main had at the time of the export.

**Fix.** Main notes each extension's name and schema among its shared objects, and the script also makes those of the branch's cut. The cuts of earlier releases have no such note.

**Test.** The script of this name in `test/bugs/operating`, and `D-an-export-lacks-the-classes-and-extensions-of-its-cut`.

**Cost.** None.
