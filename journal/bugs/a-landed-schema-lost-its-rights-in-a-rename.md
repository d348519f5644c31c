# A schema that a fork had landed lost its rights in a rename

**Showed.** The fork's rename landed as a new schema. After main's, the fork's revoke was dropped.

**Found by.** An independent test of [the new rules](../rights-as-state.md) (a model's).

**Cause.** Main knows such a schema by another number.

**Fix.** The fork's rename takes main's number. A grant whose schema main may have renamed is a conflict.

**Test.** `test/bugs/rights/B-a-schema-that-a-fork-lands-and-then-renames-loses-its-grants`, `test/bugs/rights/A-a-revoke-on-a-schema-that-the-fork-has-landed-is-dropped-once-main-renames-it`.

**Cost.** A choice, in the second case.
