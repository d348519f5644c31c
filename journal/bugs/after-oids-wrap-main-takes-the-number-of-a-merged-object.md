# After OIDs wrap, main can take the number of an object that a merge made

**Showed.** A fork's table landed, the counter wrapped, and a new table of main's got the number by which the first is known. A later fork's rows then conflicted falsely, and so did its drop of the second table. Main was unchanged.

**Found by.** Whoever fixed [the same for a live fork's object](after-oids-wrap-main-takes-the-number-of-a-forks-object.md), by reading.

**Cause.** That number is in none of main's catalogs, so PostgreSQL does not avoid it. A merge matches objects by it.

**Still open.** Only refusals were seen. Two tables of other shapes or histories may fare worse.

**Test.** The script of this name in `test/bugs/scale`.

**What failed.** A first case, with functions, seemed to show a wrong answer, and a refusal was built for it. The case had counted Tine's own copies of the functions. Once corrected it passed without the refusal, which was taken out.
