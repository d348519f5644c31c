# A host's removal discarded a fork over a database

**Showed.** `host remove --discard` discarded a fork on another host, whose own lineage came from main.

**Found by.** Whoever made the first fix of this kind (a model), by reading.

**Cause.** It had inherited a database from the host. The refusal for that covered only branches whose names had moved, and not their forks.

**Fix.** A branch that needs a host only for a database always makes the removal refuse, and name it.

**Test.** `test/bugs/operating/A-removing-a-host-discards-a-fork-that-needs-it-only-for-a-database`.

**Cost.** The operator drops that database, or discards the branch by name.
