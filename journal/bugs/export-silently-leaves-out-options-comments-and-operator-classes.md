# Export left out options, comments and operator classes without a word

**Showed.** A loaded export lacked a key's `fillfactor`, an unfinished index `ON ONLY` a table, an aggregate's `PARALLEL`, comments on aggregates, composite fields and domains' constraints, and a user's operator class.

**Found by.** The tester of the operator's tools.

**Cause.** No description holds them, and [the list of what is left out](export-silently-leaves-out-parts-of-the-schema.md) lacked them.

**Fix.** The script names each in a `-- Left out` line, and base types too, which no test covers.

**Test.** The script of this name in `test/bugs/operating`.

**Cost.** They are named, and still not exported.
