# A merge that was refused as `owned` landed later

**Showed.** The link to one node was ten seconds slow, so the client repeated its merge on another, which refused it as `owned`. The local mount ended. Then the first copy arrived, and landed.

**Found by.** The tester of the clients and connectors.

**Cause.** The manifest remembered a refusal only if its own command had made it. It kept nothing for a merge that was aborted or never queued, or for a fork, a token or a host's removal that failed before its command.

**Fix.** Before it answers with a refusal, a node proposes that as the request's outcome. If another copy of the call has an outcome by then, or a merge under way, the node answers with that instead.
The proposal is a new field of the command, so entries of earlier releases replay as they did. An outcome is kept on disk for an hour, with up to 2,000 characters of its message.
`busy`, `unavailable` and `internal` are not remembered, since their cause may be one node's. Nor is a refusal that a node makes once the call's own time has run out.

**Test.** The script of this name in `test/bugs/core`, which sends the delayed copies itself.

**Cost.** A refused merge costs one more entry in the log. Whoever tries again after a refusal needs a new request id. Both clients give each call its own; the fault tests' workload did not, and now does.

**Tried afterwards.** A tester sent seven copies each of 115 forks, merges and tokens to three nodes, while the refusal's cause went and nodes were paused. All copies of a call agreed with each other and with what happened, and gave the same code after a restart. So did copies of a host's removal, without the pauses or the restart. Through 38 kills, pauses and crashes of PostgreSQL, 924 calls that were repeated under one id all succeeded, so no passing fault was remembered as a refusal. The fault tests' flood repeats its calls in that way.
