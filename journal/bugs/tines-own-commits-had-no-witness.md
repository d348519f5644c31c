# Tine's own commits had no witness

**Showed.** With two synchronous standbys of which one will do, the other was promoted and served just after Tine itself had committed something. A fork's real database was gone from its host. A branch's sequence, on its way to main's server, was on no server. Main drew again the keys that it had lent to a row host.
A child on another host lacked all its parent's rows, and its merge overwrote one. A fork showed an older main for a second or two.

**Found by.** An independent test (a model's).

**Cause.** Those commits waited for one standby, and another server then relied on them, or a node remembered them and never asked again. Only clients' commits, cuts and merges were witnessed, so a standby that lacked them passed.

**Fix.** `Store.Witnessed` wraps them, and the others of the kind that reading found: making, renaming and sealing a real database, and marking a branch's tables as shared. No case shows those four.
Mirrors are witnessed too. The first fix left them out, on the wrong guess that nodes check them again after a failover.

Pulls come twenty times a second, so each is not. A node admits each cut once to a host: it then checks that the host has all that it remembers, forgets that if not, and has the lot witnessed. A table that arrives later is witnessed as it does.

**Options.** Only to forget at a failover would cost no wait. But a statement can ask what the node remembers, and then be the first to reach the new primary.

**Cost.** One more wait for a standby and a shard in each loan of keys, each mirror, each of those steps, and a node's first use of a cut on a host, and only where commits need a witness. Not timed.

**Test.** The five cases of `test/bugs/core` that source `standbys.sh`.
