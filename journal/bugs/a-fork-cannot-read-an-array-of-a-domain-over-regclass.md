# A fork cannot read an array of a domain over `regclass`

**Showed.** Selecting such a column failed with "function spell(jsonb, relation[]) is not unique". Main reads it.

**Found by.** Whoever tried to break the export's spelling of such values.

**Cause.** By reading: no overload of the function that spells names takes that array's type, and several fit it by a cast.

**Fix.** None; there was no time to try one.

**Test.** The script of this name in `test/bugs/sql`.

**Since then.** [Such a column is refused](../stored-object-numbers.md).
