# A refresh conflicts over rows that the fork had, in a table without a key that it dropped

This is open, and 0.4.0 has it too.

- **Seen.** `TestRandomSchemaHistories` found it while its tables had no key. Main took a parent's table, which the fork had dropped. The refresh said that rows written to it could not land. Its advice is to take theirs, which loses nothing.
- **Cause.** By reading: `sourceWrote` asks for main's news without the target's layers, so the entries that the target has had already are not cancelled.
- **Test.** `test/bugs/merges/D-refresh-conflicts-over-keyless-rows-that-the-fork-had-and-dropped`
