# Sharing a connection failed a serializable migration

**Showed.** A `SERIALIZABLE` transaction on main read a table that another then wrote, and changed the schema. Its commit failed with `40001`, three times of three, if other sessions whose default is serializable ran `SELECT 1` meanwhile. PostgreSQL commits it.

**Found by.** The tester of [the fix that caused it](new-code-of-main-leaves-a-setting-to-another-session.md). No release has it.

**Cause.** The door read `tine.turns`, which each schema change writes, at the default isolation level of the connection's last client. That made the migration a pivot.

**Fix.** It reads at `READ COMMITTED`.

**Still possible.** If the migration makes a table, it can fail so for another reason, as it did before: the serializable writer has read `information_schema.tine_concealed`, to which the migration adds. That showed in two clusters after they were restarted, and not before. So the test makes a function.

**Test.** `TestSharingAConnectionFailsNoSerializableMigration`.

**Cost.** One more small statement when a connection changes hands, in the same round trip. Not measured.
