# The relay ended with the control group that started it

**Symptom.** A rollout in a control group was the first to need the relay. When its group was killed, every other branch's clients were refused until somebody ran `tine env`.

**Cause.** A process is in the group of whoever started it, and an ordinary user's cannot leave.

**Fix.** A caller in another group than the relay's leaves a standby in its own. That holds a connection to the relay, and when it breaks starts another on the addresses that its group was given.
It exits within a second of being alone in its group. Open connections are still cut once.

A relay for each group would cut none, and [was tried](the-first-sandboxs-end-took-the-relay.md): it must either stay for a week in every group, or leave with its group and break addresses that were handed on. A standby can leave, since nobody has its address.

**Test.** `test/bugs/core/C-the-relay-ends-with-the-control-group-that-started-it`.
