# A host that was behind with one table kept out other hosts' children

**Found by** an independent test (a model's). While a lock or a backfill on main kept a row host behind with one table, no child of a migrated branch on another host could log in there. Four such took all the connections for imports, and kept out the rest.

**Cause.** Before it mirrors a branch that has changed its schema, a host must have main's types and sequences. It waited for every table's rows too, inside the mirror's transaction.

**Fix.** It waits for the schema and the sequences. A statement still waits for the tables that it names.

**Tests.** `scale/D-a-lock-on-main-keeps-a-migrated-branchs-children-off-other-hosts` and `scale/C-one-bulk-update-of-main-keeps-out-every-child-from-another-host-once-four-parents-have-migrated`.
