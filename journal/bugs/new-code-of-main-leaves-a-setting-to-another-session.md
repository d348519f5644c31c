# New code of main left a setting to another session

**Showed.** A direct client made a trigger, default or view that sets a computed name, and a session of main ran it within 10 s. Another session then had that setting as empty text, and not NULL.

**Found by.** Whoever fixed [the same for a new function](a-new-functions-custom-setting-reaches-another-session-of-main.md), by reading.

**Cause.** The door judged the statement by main's code as it had last read it.

**Fix.** A connection remembers the stamp of the schema by which its first statement was judged. The wipe that hands it to another client takes the stamp again. If that differs, the connection is closed, the code is read again, and the client gets another.

The stamp is the sum of `tine.turns`, which each change of a description updates, and of the policies' transactions. A sequence or the highest id would be cheaper, but the first moves before the commit, and the second misses commits that come out of order.
Keeping the connection when the new reading finds nothing would miss a trigger that has been dropped again.

**Still possible.** Functions in C are not seen. A second rule was thought to slip through as well, but on a table and on a view it changed the stamp, and left nothing to another session.

**Test.** `TestCodeThatTheDoorHasNotReadLeavesNoSettingToAnotherSession`.

**Cost.** One more small query, in a round trip that the wipe already took. After each schema change, a node replaces the connections that main's clients share, and reads main's code.
With 60 clients reading by key on main, pgbench gave 8,070 transactions a second where it had given 10,431, and 3,494 where it had given 10,719 beside ten schema changes a second (one run of 5 s each, on a busy machine). None failed.

**Tried afterwards.** Forty clients with their own settings, roles, channels and failed transactions, beside two that changed the schema or made temporary tables: none saw the state of another, or lost its own. Two things broke and were mended: [a default role](a-default-role-ends-sessions-of-main.md) and [serializable migrations](sharing-a-connection-fails-a-serializable-migration.md).
