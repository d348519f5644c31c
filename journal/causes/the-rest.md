# Bounds, git, sequences, clients and tests

These share no one cause. The largest group is input whose size nothing bounded, so that one fork could take a node's memory: see [neighbours](../neighbours.md).
Others are [sequences](../generated-keys.md), which no transaction covers, git's files, which are one structure though they merge as many, and faults in the clients and in the tests.

- [A case's cleanup could end a process that had taken an old number](../bugs/a-cases-cleanup-ends-a-process-that-has-taken-an-old-number.md)
- [A check that raised over another winner was not run again](../bugs/a-check-that-raised-was-not-run-again.md)
- [A choice that removed one hard link gave two files one inode number](../bugs/a-choice-that-removes-one-hard-link-gives-two-files-one-inode-number.md)
- [A diff failed in a LATIN1 database](../bugs/a-diff-failed-in-a-latin1-database.md)
- [A failed tine env left the shell on main](../bugs/a-failed-tine-env-left-the-shell-on-main.md)
- [A fork's first write waits for a backup](../bugs/a-forks-first-write-waits-for-a-backup.md)
- [A free port was still held by a starting child](../bugs/a-free-port-is-still-held-by-a-starting-child.md)
- [A panic in one client's work ended the node](../bugs/a-panic-in-one-clients-work-ends-only-that-client.md)
- [A sequence that hung under 0.4.0 still hung after the upgrade](../bugs/a-sequence-that-hung-under-0-4-0-still-hung-after-the-upgrade.md)
- [An exclusion missed a file whose name is not UTF-8](../bugs/an-exclusion-missed-a-name-that-is-not-utf-8.md)
- [The async queue deadlocked past 4,096 winners](../bugs/async-queue-deadlocked-past-4096-winners.md)
- [A cancelled landing landed later](../bugs/cancelled-async-landing-lands-later.md)
- [A cancelled run left its command running](../bugs/cancelled-async-run-left-its-command-running.md)
- [`make test` failed the cases that run `make`](../bugs/cases-that-run-make-failed-under-make.md)
- [CI took 47 minutes, and failed beside other load](../bugs/ci-took-47-minutes-and-failed-beside-other-load.md)
- [`--combine` dropped a change to empty metadata, and refused changes to different tags](../bugs/combine-dropped-a-change-to-empty-metadata.md)
- [A conditional GET said "not modified" after a revert](../bugs/conditional-get-says-not-modified-after-a-revert.md)
- [A diff of wide rows took a node past its memory](../bugs/diff-of-a-fork-with-wide-rows-takes-a-node-past-its-memory.md)
- [Discarded forks' schemas filled a node's memory](../bugs/discarded-forks-schemas-fill-a-nodes-memory.md)
- [A dry run passed a merge that was too large to land](../bugs/dry-run-passes-a-merge-that-is-too-large-to-land.md)
- [A dry run set main's sequence back, and left a lock held](../bugs/dry-run-sets-back-mains-sequence-and-keeps-a-lock.md)
- [A function's entry check guessed from its words](../bugs/entry-check-by-words.md)
- [The file door decoded a call before it checked the credentials](../bugs/file-door-takes-gigabytes-for-a-call-with-wrong-credentials.md)
- [A fork and main drew the same numbers once the fork's sequence had landed](../bugs/fork-and-main-draw-the-same-numbers-once-its-sequence-has-landed.md)
- [A fork misses main's restart of a sequence that a merge brought](../bugs/fork-misses-mains-restart-of-a-sequence-that-a-merge-brought.md)
- [A fork repeats its numbers when main restarts a sequence that the fork made](../bugs/fork-repeats-its-numbers-when-main-restarts-a-sequence-that-the-fork-made.md)
- [A fork that has drawn further repeats main's numbers](../bugs/fork-that-has-drawn-further-repeats-mains-numbers.md)
- [A fork that was beyond its share repeated main's numbers](../bugs/fork-that-is-beyond-its-share-repeats-mains-numbers.md)
- [A fork that was far ahead repeated main's numbers](../bugs/fork-that-is-far-ahead-repeats-mains-numbers.md)
- [A fork that had run git gc could not take main](../bugs/fork-that-ran-git-gc-can-never-take-main-again.md)
- [Forks that read their catalogs at once wedged the node](../bugs/forks-that-read-their-catalogs-wedged-the-node.md)
- [Git commits arrive as staged files](../bugs/git-commits-arrive-as-staged-files.md)
- [`git gc` conflicts over a directory of objects, after a join](../bugs/git-gc-conflicts-over-a-directory-of-objects-after-a-join.md)
- [A git index of a megabyte took gigabytes in a merge](../bugs/git-index-of-one-megabyte-takes-gigabytes-in-a-merge.md)
- [Git takes a reverted file for changed if its index is split or not restored](../bugs/git-takes-a-reverted-file-for-changed-if-its-index-is-split.md)
- [An identity that had been a serial drew from the old sequence in a fork](../bugs/identity-that-was-serial-draws-from-the-old-sequence-in-a-fork.md)
- [Idle connections crashed a node](../bugs/idle-sql-connections-crash-the-node.md)
- [Indexed documents took a node far past its memory budget](../bugs/indexed-documents-take-a-node-far-past-its-memory-budget.md)
- [A bulk `INSERT` took a gigabyte of the node](../bugs/insert-of-three-megabytes-takes-a-gigabyte-of-the-node.md)
- [`make` misses a source file that a merge or a revert changed](../bugs/make-misses-a-source-file-that-a-merge-or-a-revert-changed.md)
- [Many names in one fork took a node past its memory](../bugs/many-names-in-one-fork-take-a-node-past-its-memory.md)
- [Many tables stopped all reclaim after a restart](../bugs/many-tables-stop-all-reclaim.md)
- [A merge gave two files one inode number](../bugs/merge-gives-two-files-one-inode-number.md)
- [A merge of an unusual repository left refs without their objects](../bugs/merge-of-an-unusual-repository-leaves-refs-without-objects.md)
- [The queue landed a winner that was checked with a rejected one](../bugs/merge-queue-lands-a-winner-that-was-checked-with-a-rejected-one.md)
- [The merge queue turned away winners that met a constraint trigger](../bugs/merge-queue-turns-away-every-winner-that-meets-a-constraint-trigger.md)
- [A merge removed objects that the target named](../bugs/merge-removes-objects-that-the-target-names.md)
- [A merge that deleted many objects could not be reverted](../bugs/merge-that-deletes-many-objects-cannot-be-reverted.md)
- [A merge with large conflicting rows never got an answer](../bugs/merge-with-large-conflicting-rows-never-gets-an-answer.md)
- [Nested lists took a node past its memory on the file door](../bugs/nested-lists-take-gigabytes-on-the-file-door.md)
- [One discarded fork with hundreds of tables stopped all reclaim](../bugs/one-discarded-fork-with-hundreds-of-tables-stops-all-reclaim.md)
- [One migration of a large schema stopped all reclaim](../bugs/one-migration-of-a-main-with-hundreds-of-tables-stops-all-reclaim.md)
- [One scoped token could crowd out the others](../bugs/one-scoped-token-crowds-out-the-others.md)
- [One statement of a fork can take the server's memory (open)](../bugs/one-statement-of-a-fork-can-take-the-servers-memory.md)
- [Prepared statements, errors and notices could fill a node](../bugs/prepared-statements-errors-and-notices-fill-a-node.md)
- [Probing blobs took over a minute on a busy machine](../bugs/probing-blobs-takes-minutes-under-the-race-detector.md)
- [The Python client gave a worker process another's reply](../bugs/python-client-gives-a-worker-process-anothers-reply.md)
- [Python's run ignored cwd](../bugs/python-run-ignored-cwd.md)
- [Python's run with a shell ran nothing, and succeeded](../bugs/python-run-with-a-shell-ran-nothing.md)
- [Python's run with cwd dropped variables](../bugs/python-run-with-cwd-dropped-variables.md)
- [Python's run could not start with an environment of its own](../bugs/python-run-with-its-own-environment-could-not-start.md)
- [The Go queue rejected a winner whose caller gave up](../bugs/queue-rejects-a-winner-whose-caller-gave-up.md)
- [Refused merges of large rows filled every node's memory](../bugs/refused-merges-of-large-rows-fill-every-nodes-memory.md)
- [A restart of an identity that LIKE copied conflicts](../bugs/restart-of-an-identity-that-like-copied-conflicts.md)
- [A revert removed commits that a later ref named](../bugs/revert-removes-commits-that-a-later-ref-names.md)
- [A serial made an identity set main's keys back](../bugs/serial-made-identity-sets-mains-keys-back.md)
- [One fork's slow function held every scratch database](../bugs/slow-default-in-one-fork-stops-schema-changes-in-all-even-after-its-discard.md)
- [Requests with no body stopped every fork](../bugs/slow-requests-of-one-scoped-token-stop-every-fork.md)
- [Tables made in forks stopped reclaim, and failed main's writes](../bugs/tables-made-in-forks-stop-reclaim-and-fail-mains-writes.md)
- [The model of random trees ignored the other seeds](../bugs/the-model-of-random-trees-ignored-the-other-seeds.md)
- [The Python client rounded the numbers of conflicts and diffs](../bugs/the-python-client-rounded-numbers.md)
- [The Python client's URL hung on a frozen node](../bugs/the-python-clients-url-hangs-on-a-frozen-node.md)
- [The test of a reverted join raced the end of its window](../bugs/the-test-of-a-reverted-join-raced-the-end-of-its-window.md)
- [The test of an export's end counted parallel workers](../bugs/the-test-of-an-exports-end-counted-parallel-workers.md)
- [tine env with a bad argument left the shell on main](../bugs/tine-env-with-a-bad-argument-left-the-shell-on-main.md)
- [A choice over a directory deleted a file outside it](../bugs/tree-shape-choices-over-hard-links.md)
- [No choice settled a tree_shape conflict](../bugs/tree-shape-conflict-ignores-every-choice.md)
- [Two cases ran out of time on a busy machine](../bugs/two-cases-ran-out-of-time-on-a-busy-machine.md)
- [Two consensus tests blamed Raft for their own faults](../bugs/two-consensus-tests-blamed-raft-for-their-own-faults.md)
- [A multipart upload ignored tine-unpack](../bugs/unpack-is-ignored-in-a-multipart-upload.md)
- [tine-unpack refused what git archive makes](../bugs/unpack-refused-what-git-archive-makes.md)
- [`Upload` acknowledged half a file, and could write into another](../bugs/upload-acknowledges-half-a-file.md)
- [XML bodies took a node past its memory](../bugs/xml-bodies-of-one-fork-take-a-node-past-its-memory.md)
