# One fork's `SET LOCAL` turned NULL into empty text in another

**How it showed.** An audit trigger's `::int` failed with 22P02.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** As for [a sibling's custom setting](a-siblings-custom-setting-shows-as-set.md). The door did not note local settings at all.

**Fix.** The same fix, with local settings counted.

**Test.** `test/bugs/sql/B-custom-setting-of-one-fork-turns-null-into-empty-in-another`

**Cost.** A session's first transaction that defines a name is followed by a capture.
