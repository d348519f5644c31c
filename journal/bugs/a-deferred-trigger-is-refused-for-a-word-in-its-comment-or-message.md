# A deferred trigger was refused for a word in its comment or message

**Showed.** With a schema for each tenant, a transaction went back to `public` before its commit. A fork refused it with `0A000`, because a comment or a `RAISE` message of a deferred trigger held the name of a tenant's table.

**Found by.** Whoever tried to break [the fix that caused it](a-deferred-trigger-misses-the-search-path-under-which-it-fires.md).

**Cause.** `foundByPath` took every word of the body for a name.

**Fix.** `namingText` in `rewrite` blanks comments and the message of a `RAISE`, by PostgreSQL's scanner.

**Test.** `test/bugs/sql/D-a-deferred-trigger-is-refused-for-a-word-in-its-comment-or-message`, and `TestOnlyWhatNamesNothingIsBlanked`.

**Cost.** Each such function is parsed once more when a write is translated.

**Not covered.** Any other string still counts, as it may become a `regclass`. That includes `USING MESSAGE` and `HINT`. So does a column or a variable with such a name.

**Tried afterwards.** A tester compared 34 function bodies with main: nested comments, comment marks in strings, continued and escaped messages, and queries among a `RAISE`'s arguments. Each that names a table, function or sequence was still refused under the later path, and the one that only mentions them committed.
