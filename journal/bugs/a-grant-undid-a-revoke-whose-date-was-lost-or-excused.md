# A grant undid a revoke whose date was lost, or excused

**Showed.** A fork's grant undid main's revoke with no conflict, once the table had been dropped and brought back, or if a prepared branch that never landed had said the same. A table that was moved to another owner's schema lost its default privileges.

**Found by.** An independent test (a model's).

**Cause.** Dates go by an object's number, which a revert cannot give back. Every statement in the source's past excused a change, landed or not. A birth took the defaults of the final owner.

**Fix.** All the rights of an object that is brought back count as changed. Only what main has had excuses one. A birth goes by the maker of the schema in which it was.

**Test.** In `test/bugs/rights`: `A-a-forks-grant-undoes-mains-revoke-once-the-tables-drop-has-been-reverted`, `A-a-prepared-branchs-revoke-that-never-landed-hides-mains-from-a-winners-grant` and `B-a-table-that-is-moved-to-another-owners-schema-loses-its-default-privileges`.

**Cost.** An older fork's change of rights on an object that has been brought back always asks.
