# A refresh lets nulls into a partition's own primary key

**Showed.** A fork made a `NOT NULL` column the primary key of one partition, and main dropped that `NOT NULL` from the parent. After a refresh the partition took two rows with a null key. Without main's change it refused them.

**Found by.** Whoever fixed [the same for a table](a-refresh-lets-nulls-into-the-forks-own-primary-key.md), by reading. The tester of the known issues made it happen.

**Cause.** The merge kept the columns of a table's primary key `NOT NULL`, and not those of a partition's own.

**Fix.** `requireKey` in `ddl/merge_table.go` looks at partitions too, and gives such a one, and all below it, a `NOT NULL` of its own.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** None.
