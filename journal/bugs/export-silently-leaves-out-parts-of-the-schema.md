# Export left out parts of the schema without a word

**How it showed.** A dump of a loaded export lacked main's event triggers, extended statistics, replica identities, storage settings and more.

**Found by.** The tester of the operator's tools.

**Cause.** The script is built from a branch's descriptions, which hold none of those.

**Fix.** The script ends with a `-- Left out` line for each that main has.

**Test.** `test/bugs/operating/D-export-silently-leaves-out-parts-of-the-schema`

**Cost.** They are named, and still not exported. The lines describe main at the time of the export, not at the branch's cut.
