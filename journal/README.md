# The journal

Each page is one decision: the problem, the options that were tried and their numbers, and what failed. Pages describe the code as it was then; [the manual](../README.md#documentation) describes it now.
[bugs/](bugs) has a short entry for each bug that was fixed.

## What caused the bugs

The first 820 entries, model-labelled by their titles. Each is under one cause, though some had two.

- [The door redoes PostgreSQL's rules](causes/redone-rules.md): 145
- [A receipt claimed more than its merge brought](causes/receipts.md): 127
- [Schemas merge as text, and a branch has no real constraints](causes/merged-schemas.md): 118
- [The real stores have other writers, and hold more than Tine models](causes/real-stores.md): 75
- [The kernel keeps state that a mount cannot see](causes/kernel-state.md): 63
- [Main changes under its forks](causes/mains-changes.md): 65
- [A row host is another server](causes/row-hosts.md): 41
- [A process that is late, old or half alive](causes/late-processes.md): 44
- [A pooled connection remembers](causes/pooled-connections.md): 33
- [A user's code or text ran with Tine's rights](causes/tines-rights.md): 22
- [A fast path differed from the general one](causes/fast-paths.md): 8
- [Bounds, git, sequences, clients and tests](causes/the-rest.md): 82

## The core

- [The versioning scheme](versioning.md)
- [Taking a cut](cut.md)
- [One Raft host for all groups, and what a read and a write cost](raft-host.md)
- [Whether to keep our own calls between processes](transport.md)
- [Reclaim and time](reclaim.md)
- [A row's xmin is only a hint](transaction-ids.md)
- [Generated keys](generated-keys.md)
- [Sequences at a cut](sequences-at-a-cut.md)
- [A fork's settings](settings-at-a-cut.md)
- [Where a token's rights are checked](scoped-tokens.md)
- [Bounding what a token can make](token-limits.md)
- [Credentials for part of a branch](limited-credentials.md)
- [Stepping back in place](reset.md)
- [Moving on to today's main in place](rebase.md)
- [A file keeps its identity through merges and rebases](a-file-keeps-its-identity.md)
- [One instant for a move in a local mount](one-instant-in-a-local-mount.md)
- [A name that has moved is still the ancestor](moved-ancestors.md)
- [Moving live branches off a row host](draining-a-row-host.md)
- [Sharing the load of a lost machine](sharing-a-loss.md)
- [Handing SQL sessions over](handing-sessions-over.md)
- [Seeding a row host, and migrations that hold up one table](seeding-and-migrations.md)

## Merges

- [Ancestry by key](ancestry-by-key.md)
- [A choice is a write](choices-as-writes.md)
- [Rows and their keys](rows-and-their-keys.md)
- [What is left out is a difference between the sides](what-is-left-out.md)
- [Equal changes to a schema](equal-changes.md)
- [Landing rights](rights-as-state.md)
- [Types that run code](types-that-run-code.md)
- [What reclaim may change](reclaim-and-reverts.md)
- [Merging](merge.md)
- [Merging into any branch, and reverting](merging-anywhere.md)
- [What a merge may take for the same thing](merge-identity.md)
- [Landing rows](row-merge.md)
- [Where main's rows came from](origins.md)
- [Overlapping merges](overlapping-merges.md)
- [Merging an index or a constraint without stopping main](online-merges.md)
- [Joining what both sides changed](combining.md)
- [Git's commits, index and files merge on top of each other](git-in-layers.md)
- [Two renames of one file](renames.md)
- [The times of merged files](file-times.md)
- [Checking winners before they land](merge-queue.md)
- [A branch reverts only its descendants' work](reverts-in-branches.md)
- [One test guards what main has not committed](uncommitted-work.md)
- [Why a merge from main was slow](merges-from-main.md)

## A branch's SQL

- [How a branch reads rows](row-views.md)
- [How a branch writes rows](branch-writes.md)
- [Row locks with no tuple to lock](row-locks.md)
- [SERIALIZABLE within one branch](serializable.md)
- [Knowing what a statement means](binder.md)
- [Keeping a branch's SQL inside the branch](branch-isolation.md)
- [Row security in a fork](row-security.md)
- [Real migrations](real-migrations.md)
- [Policies in a branch](policies-in-a-branch.md)
- [Extensions in a branch](lent-extensions.md)
- [A branch's sessions](sessions.md)
- [Which index an upsert means](arbiters.md)
- [The order of a MERGE's rows](merge-order.md)
- [What a fork shares with main](shared-objects.md)
- [Columns that hold the OIDs of objects](stored-object-numbers.md)
- [Which properties of a table a fork honours](catalog-properties.md)
- [Introspection: copy the catalogs of a database that has the branch's schema](introspection.md)
- [Schema changes in a branch](branch-ddl.md)
- [The cost of a migration](migrations.md)
- [What a fork keeps after its migration](inherited-definitions.md)
- [Databases in a branch](branch-databases.md)
- [Real databases for tests](real-databases.md)
- [Sealed databases](sealed-databases.md)
- [Describing a FETCH](describing-a-fetch.md)
- [Types' OIDs on row hosts](type-oids-on-hosts.md)
- [Codes for refusals](refusal-codes.md)
- [Seeing each rollout](usage.md)
- [Reading large tables in a branch](large-queries.md)
- [Main's plan chooses the form](mains-plan-chooses.md)
- [Forms inside views and routines](forms-inside-code.md)
- [A true EXPLAIN](a-true-explain.md)
- [A queue that a fork drains](drained-queues.md)
- [PostgreSQL's regression suite, in a fork](regression-suite.md)
- [Names that come to mean other things](late-names.md)
- [Translating a text after a commit](awaited-texts.md)

## The SQL door

- [SQL pooling: lend a connection for one transaction, and ask it what changed](sql-pooling.md)
- [Resting sessions: what can do without a connection](resting-sessions.md)
- [Thousands of open writes](open-writes.md)
- [Table locks that only a door knows of](loose-locks.md)
- [An old fork's reads](old-forks.md)
- [A table that is behind on a row host](tables-behind.md)
- [What each table and sequence costs](many-tables.md)
- [What a fork can take of the server](sharing-a-server.md)
- [Answering reads at the door](kept-answers.md)
- [Composing answers from rows](composed-answers.md)
- [Writes that the door works out](drafts.md)
- [What a rollout's rows cost](what-rows-cost.md)
- [Composing for forks that are minutes old](old-cuts-at-the-door.md)
- [Sending short reads together](convoys.md)
- [What PostgreSQL spends on writes](direct-writes.md)
- [Table locks and schema changes in a fork](locks-and-schema-changes.md)
- [What real clients do to the SQL door](real-clients.md)
- [Texts that miss the cache](first-runs.md)
- [Writes as sets](writes-as-sets.md)
- [Plans for a fork's own rows](plans-for-a-forks-rows.md)
- [Indexes that a fork adds](added-indexes.md)
- [Applications that nobody tuned to](applications.md)
- [One-row writes: no triggers, and shared commits](shared-commits.md)
- [Counting what the door refuses or answers differently](counting-sql.md)

## Main's database, and row hosts

- [Keeping main's old rows, and letting them go](row-versions.md)
- [Following main's DDL](following-main-ddl.md)
- [Types that main changes under its forks](main-types.md)
- [Keeping main's tools working](ordinary-main.md)
- [The name of Tine's login](the-logins-name.md)
- [A wider column, with no copy](widening-in-place.md)
- [What Tine adds to main's locks](main-stays-ordinary.md)
- [What a merge keeps for its revert](history-under-reverts.md)
- [A main with no superuser and no prepared transactions](managed-main.md)
- [Row hosts: homes, mirrors and stewards](row-hosts.md)
- [How a row host follows main](following-main.md)
- [Forks' names in main's catalogs](hidden-names.md)

## Files and objects

- [Views of files and objects, and what a read costs](index-views.md)
- [How paths, renames and hard links are stored](file-keys.md)
- [Reads that cost a node nothing](file-cache.md)
- [How blobs are laid out](blob-layout.md)
- [The ceilings of real stores](lanes.md)
- [What dies young never reaches the stores](young-blobs.md)
- [Young blobs' contents, outside Pebble](annex.md)
- [Young blobs stay where the log wrote them](contents-in-the-log.md)
- [A fork's writes, which nobody applies](the-tail.md)
- [What a call to a door costs](what-a-call-costs.md)
- [When a blob can go](blob-reclaim.md)
- [Counting held bytes](held-bytes.md)
- [Many small edits to a large file](patches.md)
- [Files and downloads that outlive their names](open-files.md)
- [Letting small writes travel together](sharing-writes.md)
- [What a synced write costs](durable-appends.md)
- [Keeping a runaway's files and objects from its neighbours](neighbours.md)
- [The S3 door](s3-door.md)
- [What an S3 request may hold](s3-allow-list.md)
- [An S3 write that is sent twice](repeated-writes.md)

## Mounts and sandboxes

- [Leases for mounts](leases.md)
- [Telling mounts of an edit after it](announcing-edits.md)
- [How a mount caches](mount-caching.md)
- [What a mount costs a rollout](mount-cpu.md)
- [Listings that stay shared](shared-listings.md)
- [A leaner mount process](lean-mounts.md)
- [Warm mounts, and why they were taken out](warm-mounts.md)
- [One descriptor for a mount](mount-descriptors.md)
- [Surviving the mount process](surviving-the-mount-process.md)
- [Local mounts](local-mounts.md)
- [What a local mount does ahead of its programs](fresh-forks.md)
- [Telling git what has changed](telling-git.md)
- [A tree that the machine has not seen](cold-machines.md)
- [What one tool call costs, and where it sees the tree](a-turn.md)
- [The first `git status`](scouts.md)
- [What the kernel does not let a mount do](limits-of-fuse.md)
- [What a dirty page writes](what-a-dirty-page-writes.md)
- [Direct reads into mappings](direct-reads-into-mappings.md)
- [Old bugs of resets and rebases, put back](old-bugs-put-back.md)
- [SQLite across a reset](sqlite-across-a-reset.md)
- [Committing a file when a write lock ends: a failed attempt](committing-at-unlock.md)
- [A branch in a container](sandbox-doors.md)
- [A trainer's sandbox](a-trainers-sandbox.md)
- [A fork in anybody's container](any-container.md)
- [A lab's first day, from the manual alone](a-labs-trial.md)
- [A branch in a pod](csi.md)
- [Files with no FUSE](checkouts.md)
- [Branches that may have lost writes](incomplete-branches.md)
- [A move replaces an SQLite database](replacing-sqlite-databases.md)
- [An SQLite database is one thing](an-sqlite-database-is-one-thing.md)
- [The same in default mounts](replacing-databases-in-default-mounts.md)
- [A checkout is of one instant, and ends with a move](checkouts-and-moves.md)

## Real stores

- [Knowing an original](knowing-originals.md)
- [Write-back](write-back.md)
- [The tree on a file server](file-servers.md)
- [A bucket that keeps versions](bucket-versions.md)
- [What the stores give no means to prevent](limits-of-the-stores.md)
- [Backing up Tine's own state](backup.md)
- [What a restore cannot know](after-a-restore.md)
- [Where the long waits went](recovery-waits.md)
- [A log outlives the release that wrote it](logs-of-earlier-releases.md)
- [Do 0.6.1's programs still run?](programs-of-0.6.1.md)
- [Git's index in the real tree](git-in-the-real-tree.md)

## Faults

- [Logins that are slow, or go nowhere](logins-that-are-slow-or-go-nowhere.md)
- [Stock clients and a machine that dies](dead-machines.md)
- [A node that is up and cannot work](sick-nodes.md)
- [Time that nobody could use does not count](time-in-service.md)
- [A node that has too much to do](overload.md)
- [Admitting work by what it costs](work-admitted-by-its-cost.md)
- [Refusing forks under overload](rationing-forks.md)
- [A node that joins a busy shard](joining-once.md)
- [A node that comes back with an empty or old disk](lost-disks.md)
- [Witnessing every write](witnessing-every-write.md)
- [A database that has lost something](lost-commits.md)
- [Where commits are witnessed](witness.md)
- [Commits that do not wait](commits-that-do-not-wait.md)
- [Commits that no standby has confirmed](unconfirmed-commits.md)
- [Failover for the database stand-in](database-failover.md)
- [How stand-ins replicate](standin-replication.md)

## Checks

- [Runs of the promise check](promise-checks.md)
- [What the recorders reach](what-the-recorders-reach.md)
- [A second reading of the checks that changed for 0.6.0](changed-checks-of-0.6.0.md)
- [Checks that changed after 0.6.0](changed-checks-of-0.6.1.md)
- [Checks that changed for 0.7.0](changed-checks-of-0.7.0.md)
- [Checks that changed after 036ca80f](changed-checks-after-036ca80f.md)
- [A stricter judge](a-stricter-judge.md)
- [Cases that could not fail](hollow-cases.md)
- [The checker's runs](checker-runs.md)
- [Bugs that the checker found](bugs-found.md)
- [Rare failures in the tests of whole clusters](steady-clusters.md)
- [CI in a quarter of an hour](quick-ci.md)
- [A suite that passes every time](a-suite-that-passes.md)
- [Rare failures among the cases](steady-cases.md)
- [Steady tests of branching](steady-branching.md)
- [Rare failures among the tests of mounts](steady-mount-tests.md)
- [Rare failures in the tests of row hosts, usage and Python](steady-hosts-and-python.md)

## Measurements

- [Holding a rollout's cost by counts](rollout-counts.md)
- [A judge of what queries cost](a-judge-of-cost.md)
- [Checking every read while main moves](benchmark-model.md)
- [A benchmark that real clients would recognise](fair-rollout.md)
- [The baseline](baseline.md)
- [The figures of 0.2.0](figures-of-0.2.0.md)
- [The figures of 0.3.0](figures-of-0.3.0.md)
- [The figures of 0.4.0](figures-of-0.4.0.md)
- [What the fixes of 0.5.0 cost](cost-of-the-fixes.md)
- [The figures of 0.6.0 before its speed work](figures-before-the-speed-work.md)
- [The figures of 0.6.0](figures-of-0.6.0.md)
- [Taking the figures of 0.7.0](figures-of-0.7.0.md)
- [What 0.6.0 added and removed](size-of-0.6.0.md)
- [Cutting a rollout's CPU in the nodes](rollout-cpu.md)
- [Resting between requests](resting-between-requests.md)
- [Where a rollout's CPU goes](where-the-cpu-goes.md)
- [The relay's CPU](relay-cpu.md)
- [From a fork to its first writes](readiness.md)
- [Forty-eight machines](scaling-out.md)
- [Twenty thousand rollouts on separate machines](twenty-thousand.md)
- [Where the time goes](where-the-time-goes.md)
