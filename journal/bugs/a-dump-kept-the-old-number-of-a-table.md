# A dump kept the old number of a table

**Showed.** A real database with a large object, and a table's OID in an `oid` column, was copied to another host with the old number. No release had it.

**Found by.** Reading, when [shipping](../sealed-databases.md) was built. Writing the test added domains, composites and ranges, which passed even with no large object.

**Cause.** The check asked only whether the database had any large object, since to read a branch's table as a superuser could run its code.

**Fix.** The login that loads the copy, which has only the branch's rights and limits, then reads every column whose type holds an OID. A value that is neither zero nor a large object's is refused. So is any composite or range with an OID in it.

**Test.** `TestOnlyTheOIDsOfLargeObjectsSurviveADump`.

**Cost.** A reference to a large object that has been unlinked keeps a database where it is, and the refusal comes after the load. A number that names both a large object and a table is taken for the first, and one in an `int` for a number.
