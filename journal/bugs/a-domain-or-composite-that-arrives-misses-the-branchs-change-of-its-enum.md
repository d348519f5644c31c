# A domain or composite that arrived missed the branch's change of its enum

**Showed.** One fork made a domain or a composite type over main's enum. Another renamed a label of that enum, and took the first. It then read the old label, and could not write the new one. So it was when main renamed the label, or added a check to a domain beneath a fork's, and the fork took main.

**Found by.** The tester of the core, by fuzzing. Whoever fixed it found the forms with main.

**Cause.** A change gives a branch another real type, and the container's real type still holds the old one. `evolveType` refuses that within one branch, but merges did not look.

**Fix.** `checkContainers` in `ddl/merge_storage.go` makes it a conflict: a type that only one side has holds, at any depth, a real type which the merge replaces with one that differs.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** Such a merge no longer lands, even if no table uses the container: `D-a-merge-cannot-bring-a-domain-to-a-branch-that-changed-its-enum`. To land it, the merge would have to make the container again and convert its columns.

**Tried afterwards.** Eleven refreshes. Main's added label or changed default, main's own containers, and types that the fork had landed gave the same results as before.

**Not covered.** Two copies of an enum with the same labels pass. By reading, comparing a value of one with a value of the other is then an error.

**Tried afterwards.** On a row host and on PostgreSQL 15, a fork's new domain over an enum to which main had added a label merged both ways.
