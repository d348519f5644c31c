# A relocation held writers while a host caught up

**How it showed.** With no fault, a branch's writers waited more than 7 s for its move to another row host.

**Found by.** The promise check, in run 61.

**Cause.** A branch's other databases were copied only once its writers were held, and so was all that those inherit. The copy of a schema waits until the new host has every table of main's, and that host was behind with an index.

**Fix.** What the databases inherit is copied first, as the branch's own rows are. A database whose schema has changed since the branch was last forked, reset or moved can still make the writers wait so.

**Test.** `TestWritersAreNotHeldWhileAnInheritedDatabaseIsCopied`

**Cost.** None.
