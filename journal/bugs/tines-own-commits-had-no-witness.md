# Tine's own commits had no witness

**Showed.** With two synchronous standbys of which one will do, the other was promoted and served just after Tine itself had committed something. A fork's real database was gone from its host. A branch's sequence, on its way to main's server, was on no server. Main drew again the keys that it had lent to a row host.

**Found by.** An independent test (a model's).

**Cause.** Those commits waited for one standby, and another server then relied on them. Only clients' commits, cuts and merges were witnessed, so a standby that lacked them passed.

**Fix.** `Store.Witnessed` wraps them, and the others of the kind that reading found: making, renaming and sealing a real database, and marking a branch's tables as shared. No case shows those four. A mirror's own commit is left out, since each node checks that again.

**Cost.** One more wait for a standby and a shard in each loan of keys and each of those steps, and only where commits need a witness. Not timed.

**Test.** `test/bugs/core/*-no-witness-so-a-failover-loses-it` and `B-lent-keys-have-no-witness-*`.
