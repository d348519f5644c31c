# Later code misread the logs of 036ca80f

**Found by** reading what had changed in the stored formats since that commit, which is released, and at the same time by an independent test (a model's). No release had the fault.

**Cause.** The formats were changed under the numbers that 036ca80f already used, as if nothing had been stored in them. A node of that commit which is killed applies its log again with the new code:

| In the log | What the new code did |
|---|---|
| A witness's marker | Panicked at a command that it did not know. A stored marker was read as a testimony. |
| A merge of many objects, in steps | Refused to stage it, since steps had moved to other keys. That copy then lacked an acknowledged merge. |
| A fork beside a draining host; a relocation | Placed it by later rules than the other copies had. |

A mount's journal had a new field too, and nodes of both builds would have talked to each other.

**Fix.** Each format has a new number, and the nodes' protocol a new greeting. Shards apply commands of format 6 as that did, and the manifest those from before 9.

**Tests.** The five cases of `operating` that name that commit, `TestAMergeThatFormat6StagedInStepsIsRevealedWhole`, `TestAServerMustHaveTheMarkerThatFormat6Witnessed`, the archive and the manifest's logs of 036ca80f in `TestEarlierReleasesOpenWhole` and `TestAnEarlierReleasesLogAppliesAsItDidThen`.
