# A fork that had altered a domain could not write after a refresh

**Showed.** The fork altered one of main's domains, landed and took main. Writes to the domain's table then failed.

**Found by.** The tester of clients and migrations.

**Cause.** The merge put main's type in place of the fork's copy, and the column still named the copy.

**Fix.** The target keeps its own copy of a type whose definition stays the same (`keepStorage`). When main changes the type again, the columns follow it back to main's (`givesWay`).

**Test.** The script of this name in `test/bugs/migrations`. `D-fork-that-altered-a-type-cannot-take-mains-next-change-of-it` has the second half.

**Cost.** None.
