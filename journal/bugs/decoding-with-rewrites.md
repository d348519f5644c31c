# A decoding plugin that asks for rewrites gets forks' rows

**Seen.** `test_decoding` with `include-rewrites` printed a fork's unmerged row, under the name of its side table. The manual said that no plugin could.

**Cause.** Decoding skips Tine's tables because their `relrewrite` is set, and that test is `relrewrite && !output_rewrites`.

**Why no fix is possible.** `ReorderBufferProcessTXN` in `reorderbuffer.c` passes a logged change of this database to the plugin unless one of these holds:

| It is skipped if | For a side table |
|---|---|
| The relation is not `RelationIsLogicallyLogged`: it is unlogged, temporary or foreign, or a system catalog | Unlogged rows are lost in a crash and reach no standby, which breaks the promise about writes. A foreign table has no storage. A catalog is known by an OID under 12,000, which SQL cannot choose. |
| `relrewrite` is set, and the plugin has not asked | This is what Tine uses. |
| It is a sequence | It could hold no rows. |
| It is in `pg_toast` | Each insert is then read as a chunk of a value, and decoding fails on one that is not. |
| Earlier, the plugin's own filter rejects the change's origin | That is again the plugin's choice. |

Nor can Tine refuse. The option is given when a consumer starts to read, and not when its slot is made. It is stored nowhere, and no trigger fires for it.
Refusing every slot whose plugin is not `pgoutput` would stop the usual consumers, which are right. So would refusing forks' writes while such a slot exists.

Another database would be out of the slot's reach, but a branch's view joins its versions to main's tables in one query. A row host is that other database, though its forks' rows reach main's server when they are merged or diffed.

**Done.** The manual now says so. Only a role with `REPLICATION`, which may read the whole log anyway, can ask, and the rows come under Tine's own schemas.

**A second reading** compared this with `reorderbuffer.c` and `decode.c`, and agrees. `DecodeInsert` drops a record in three more cases: it is of another database, the plugin's filter rejects its origin, or it has no tuple.
A replication origin is therefore no means, since `test_decoding` filters only with `only-local`. A record has no tuple only for the relations in the table's first row, and for a rewrite's TOAST, which SQL cannot ask for.
The proof is for forks that live on main's server. A [managed main](../../docs/managed.md) has none, and its log carries no fork's rows.

**An independent reading (a model's)** compared the table's first four rows with `reorderbuffer.c` again. The tests are as given, with no other between the opening of the relation and the plugin's call. It found no fix.
