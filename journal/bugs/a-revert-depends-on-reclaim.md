# A revert depended on whether reclaim had run

**Showed.** A revert was refused once main had altered what its merge made and reclaim had taken that description. Another gave back a child's own rows once a cousin had been reclaimed.

**Found by.** CI, and then an independent reading of the project's record (a model's).

**Cause.** A merge held only the cut from before it, and a reclaimed branch's name left every past.

**Fix.** [Both are held](../reclaim-and-reverts.md).

**Test.** `D-a-revert-is-refused-once-reclaim-has-taken-the-schema-that-its-merge-left`, the two cases of a discarded and a reclaimed cousin, and `test/cells`. Three cases have lost the forks that kept reclaim away.

**Cost.** For as long as a merge can be reverted, one more version of each of its rows that main overwrites.
