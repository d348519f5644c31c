# A schema or partition that was made again kept its grants

**Showed.** A role could read a table in a new, closed schema.

**Found by.** An independent test of migrations (a model's).

**Cause.** A merge matches both by name, and left main's in place.

**Fix.** A branch records their births. The merge resets the owner, privileges and default privileges, and refuses if the new partition is another of main's tables.

**Test.** `test/bugs/rights/A-a-schema-that-a-fork-makes-again-keeps-the-old-ones-grants`, `test/bugs/rights/A-an-object-lands-with-the-rights-of-another-or-of-another-place`.

**Cost.** A merge that makes a schema or partition reads main's rights twice more.
