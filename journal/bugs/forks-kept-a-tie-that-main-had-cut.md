# Forks kept a tie that main had cut

**Showed.** After main had dropped a table's last child, a new fork refused `FOR UPDATE` of it as an inheritance tree. After `ALTER SEQUENCE … OWNED BY`, or `DROP SEQUENCE`, the former owner's description still named the sequence.

**Found by.** An independent test (a model's), which described everything afresh after each of 114 statements.

**Cause.** The event triggers find what a statement has touched from the catalogs as it has left them, where the tie is gone.

**Fix.** They also take the parents and the owner from the earlier description of each table or sequence that is dropped or altered.

**Left.** `CLUSTER` and `ALTER ROLE … RENAME` fire no event trigger, and wait for the audit.

**Cost.** One lookup in each `DROP` and `ALTER SEQUENCE`.

**Test.** `test/bugs/main/B-forks-keep-a-tie-*`, and that comparison as `B-a-statement-on-main-leaves-a-description-stale`.
