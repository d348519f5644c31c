# A host's removal overlooked a rebased branch's databases

**Showed.** `host remove --lost` severed a host from which a live branch's database inherited, with no `--discard`. With a managed main, a plain removal never ended.

**Found by.** An independent test of row hosts (a model's).

**Cause.** Databases were taken to need only the hosts that their owners do. A rebase gives the owner a lineage from main, while its databases keep theirs.

**Fix.** A branch depends on a host if any of its databases does, in the manifest and in the check of a lost host's silent heirs. The refusal names the database. A removal that 0.6.0 left waiting now says so too, and ends once that is dropped.

**Test.** `test/bugs/operating/A-removing-a-host-as-lost-gives-up-a-rebased-branchs-database-unasked`, `test/bugs/operating/C-removing-a-host-never-ends-if-a-rebased-branch-has-a-database-from-it`.

**Cost.** None.
