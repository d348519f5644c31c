# Tables and indexes escaped `--max-bytes`

**Showed.** A fork with a limit of 1 MiB could make empty tables of 50 kB each until it had 10,000 schema changes, and have indexes of main's tables built up to the server's 10 GiB.

**Found by.** A second reader of the limits (a model).

**Cause.** Only a statement's text was charged, and in the branch's own transaction. Tine commits its side tables, views and catalogs apart from that, so a rollback kept them and dropped the charge.

**Fix.** Each transaction that makes such objects for a limited branch measures them and commits the charge. A schema change that does not fit makes nothing. A side index is filled only if it fits. Reads are charged and never refused. The views of inherited tables are free; at first they were not, and a tester filled a branch by reading them. Twenty tables that were made, written and read were charged 3.1 MB, while the database grew by 4.9 MB with their rows' pages and a shared copy of the catalogs.

**Test.** `TestEmptyTablesCountAgainstMaxBytes` and `TestAnIndexOnMainsTableCountsAgainstMaxBytes` in `test/branching`.

**Cost.** One more statement in each such transaction of a limited branch. Small limits hold fewer tables.
