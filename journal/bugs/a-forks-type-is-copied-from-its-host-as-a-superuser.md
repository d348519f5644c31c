# A branch's text ran with Tine's rights, once judged harmless

**Showed.** A fork on a row host made a domain with a constant of an array of main's domain, to which an ordinary role then added a check. The check ran as a superuser when the type was copied to main's server, and
again when it was merged. And a temporary immutable function named `table_to_xml` made the built-in one pass for pure.

**Found by.** Whoever was asked to show that the judgement is airtight, by trying.

**Cause.** The text was judged when it was made, and main can change what it reaches afterwards. `ddl.Pure` took any immutable function of a name to speak for all of that name.

**Fix.** A copied type is made by a role that lasts for that statement and has no rights. A side index belongs to a role with a branch's rights, which fills it and builds it. A merge gives its stand-in any statement with a
constant that can run a domain's check. `Pure` heeds only PostgreSQL's and extensions' immutable functions.

**Left.** A merge into main still writes with Tine's rights, and changes a superuser's tables with that owner's, where `Pure` passes all that is evaluated. The bound of a dropped partition is main's own text, and is judged in the same way.
`TestOnlyWhatJustComputesIsPure` tries operators, casts, domains, and built-in functions that read files, run queries or set settings, and lists every built-in name that passes without being immutable.

**Test.** `test/bugs/guards/A-a-forks-type-is-copied-from-its-host-as-a-superuser`, that one, and `TestAnIndexThatABranchAddsServesItsQueries`.

**Cost.** One more role, `tine_branch_*_indexes`, which cannot log in. A merge that replaces a superuser's view or alters its domain, with such a constant, is a conflict.
