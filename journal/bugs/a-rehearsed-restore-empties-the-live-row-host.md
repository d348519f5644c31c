# A rehearsed restore emptied the live row host

**How it showed.** A restore was rehearsed on copies of all three stores. It refused the live row host, which the backup names, and advised removing it with `--lost`.
That dropped Tine's schemas from the live host, which had the only copy of its branches' rows.

**Found by.** The tester of the operator's tools.

**Cause.** A departing host was used without the check that it is from the backup. Uninstalling asked only whether the host follows this main, and a physical copy of main has main's identity.

**Fix.** The check comes before any use. A host that has not passed it is forgotten, with a warning, and never touched.

**Test.** `test/bugs/operating/A-a-rehearsed-restore-empties-the-live-row-host`

**Cost.** Such a host that has branches can be removed only with `--lost`. If it is nobody's, its copy of main has to be dropped by hand.

**Tried afterwards.** The rehearsal was told to discard the branch, remove the host with and without `--lost`, add it again, and detach. The live fork kept its row. Calls that need the refused host had not returned after 20 s.
