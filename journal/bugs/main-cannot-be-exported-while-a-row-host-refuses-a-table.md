# Main could not be exported while a row host refused a table

**How it showed.** The export failed until the host was drained.

**Found by.** The tester of the operator's tools.

**Cause.** Its snapshot was placed like any fork, and so on a row host.

**Fix.** The snapshot asks for `at_home`, which keeps it on the server where the branch writes.

**Test.** `test/bugs/operating/D-main-cannot-be-exported-while-a-row-host-refuses-a-table`

**Cost.** An export of main loads main's server. The manifest's fork command and the API have one more field.

**Tried afterwards.** With the only host stalled, exports of main and of four forks made before the stall or on main's server loaded. That of a fork made on the stalled host had not ended after a minute, and worked once the host was drained.
