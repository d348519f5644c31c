# A restored main drew a late host's keys again

**Showed.** A fork drew keys between the backups of main and of its host. After the restore, main drew the same ones before that host was back.

**Found by.** An independent test of the operator's tools (a model's).

**Cause.** Main learned of those keys only from the host, and waited for it only 20 s.

**Fix.** The backup's file has where main's sequences stood at the thaw, and the restore first moves them there.

**Test.** `test/bugs/operating/B-after-a-restore-main-draws-a-forks-keys-again-if-the-row-host-comes-up-late`.

**Cost.** None.
