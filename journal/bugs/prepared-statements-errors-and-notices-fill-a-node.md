# Prepared statements, errors and notices could fill a node

**Showed.** A branch could keep any number of statements and portals. An error was read whole, though it can quote a gigabyte. Notices were queued until their statement ended.

**Found by.** The first two by the tester of limits, by reading; the third by whoever fixed those.

**Cause.** Each was bounded only by the size of one message.

**Fix.** Statements, `PREPARE`s and portals count against an eighth of `memory_bytes`, of which a branch may have half, and is assured 1 MiB. A field of an error or notice is cut at 2 MiB as it is read. Notices are sent on past 4 MiB.
Main has no such limits, but for the last.

A first version counted a text once for each branch. A few hundred forks of one application would have reached the limit, though they share their texts.

**Test.** `internal/door/sql/bounds_test.go`

**Cost.** `53400` past the limit. A text of over 2 MiB for `EXECUTE` is refused, since it reaches the door in an error.

**Tried afterwards.** With `memory_bytes` at 64 MiB, 900 rounds of prepared statements, cursors, failed pipelines and reconnections were never refused, and left the branch as much room as before. Long errors and notices were not tried.
