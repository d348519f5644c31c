# A new object missed its default privileges

**Showed.** A fork's revoke of default privileges missed a function in another owner's schema. A table lost those of a schema that was dropped after the table had left it. The revert of a revert left a schema's old ones.

**Found by.** An independent test (a model's).

**Cause.** The fork's statement reached one role only. A birth forgot a schema that was gone. A revert did not note the defaults that it gave back.

**Fix.** A birth takes what the branch has said for all schemas, whoever owns the object, and keeps its lost schema's number. A merge notes a schema's defaults before and after.

**Test.** In `test/bugs/rights`: `A-a-forks-default-privileges-miss-what-it-makes-in-another-owners-schema`, `B-a-table-loses-its-default-privileges-if-the-schema-that-it-was-made-in-is-dropped`, `A-the-revert-of-a-revert-leaves-a-remade-schemas-old-default-privileges`.

**Cost.** It is a conflict if the branch had changed the dropped schema's defaults.
