# A merge lacked a right that its migration did not need

**Showed.** It could not convert a column of an append-only table, add a serial column for an owner who may not create, or give a table to its owner's member. A schema that was made again twice conflicted with its own first landing.

**Found by.** An independent test (a model's).

**Cause.** The merge used other statements, or another role, than the migration. Its own landing of a schema counted as main's change.

**Fix.** It lends the missing right within its transaction, gives a table away as an ordinary maker who has the owner's rights, and excuses what its earlier landing did.

**Test.** In `test/bugs/rights`: `D-a-column-of-an-append-only-table-cannot-be-converted`, `D-a-serial-column-cannot-land-on-a-table-whose-owner-may-not-create`, `D-the-migrator-cannot-take-over-a-table-of-one-of-its-roles`, `D-a-fork-that-makes-a-schema-again-twice-conflicts-with-its-own-landing`.

**Cost.** One more query in a merge in which a table lands whole.
