# A backup gave a held lock to another mount

**Showed.** After a backup of 12 s, a second mount got a file's lock while the first still held it. The first's writes then failed.

**Found by.** An independent test of the operator's tools (a model's).

**Cause.** To renew a claim takes a commit, which the freeze held, while the claim aged by the wall clock. A lost quorum, or a pause or restart of all nodes, did the same.

**Fix.** Each node notes when it has seen each group in service, from its leader's beacons. Only that time counts against a claim.

**Test.** `test/bugs/operating/B-a-backup-gives-a-held-file-lock-to-another-mount`, `test/bugs/operating/B-a-pause-of-the-cluster-gives-a-held-file-lock-to-another-mount`.

**Cost.** A dead mount's lock lasts longer by any outage. A node gives none away in its first 10 s.
