# A pod's fork expired once its token was rotated

**How it showed.** The old token was revoked, and the fork went from under its running pod.

**Found by.** An independent test of the clients (a model's).

**Cause.** The keeper kept the first token, and the kubelet was not asked to bring another.

**Fix.** The driver has `requiresRepublish`, and each publish replaces the token. A keeper that has restarted leaves its predecessor's volumes failing, as before, or a pod would go on without its last writes.

**Test.** `TestAPodsForkIsKeptWithItsLatestToken` and `TestADeadMachinesBranchesAreReleased`.

**Cost.** The kubelet calls for each volume about once a minute.
