# An export whose operator classes share a family did not load

**Showed.** The export named both classes as left out, and psql stopped at an index that used one.

**Found by.** The work on [a class with a family of its own](an-export-that-uses-your-own-operator-class-does-not-load.md) (a model's).

**Cause.** A class's statement made the family with all its members, which a second class could not repeat. So none was noted.

**Fix.** Each class takes the members that `pg_depend` gives it. It makes the family and adds the loose members unless another class has, so they load in any order. A lone class's statement is unchanged.

**Still open.** Base types: `D-an-export-that-uses-your-own-base-type-does-not-load`.

**Test.** `test/bugs/operating/D-an-export-whose-operator-classes-share-a-family-does-not-load`, which now compares the families too.

**Cost.** None.
