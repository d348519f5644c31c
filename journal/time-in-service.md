# Time that nobody could use does not count

A file's lock lapsed by the wall clock, and to renew it takes a commit. So a backup of 12 s, a lost quorum or a pause of all nodes [gave a held lock away](bugs/a-backup-gave-a-held-lock-to-another-mount.md).
Calls had the same flaw: their time ran out in a backup's freeze, and they took effect after it.

| Option | Verdict |
|---|---|
| Longer limits | Not built. A backup lasts as long as the operator's command, and every dead mount would hold its locks longer. |
| Let renewals through a freeze | Not built. It does nothing for a lost quorum or a pause. |
| Count only the time in which the group was seen in service | Chosen. One rule covers all three, and the leaders' beacons already reach each node. |

A call's limit leaves out a freeze in the same way.

The price is that a dead mount's lock lasts longer by any outage, and that a node gives none away in its first 10 s.
