# A fork read the names of a sibling's objects in errors

**Showed as:** `pg_sequence_parameters(oid)` and `satisfies_hash_partition(oid, …)` over recent OIDs named a sibling's sequence.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause:** both took any OID to the real catalogs.

**Fix:** their argument goes through the cast that turns others' objects into 0. The OID in the constraint of one of the branch's own partitions is exempt. `has_*_privilege` with a role is guarded likewise.

**Test:** the script of this name in `test/bugs/guards`.

**Cost:** none.
