# The checker's runs

[Guarantees](../docs/guarantees.md#results) has the current results. These are the earlier ones, and how the checker came to cover each release.

## Covering 0.4.0

**Problem.** Most of what is new is a shortcut that no client can see, so a run could pass without meeting it. The workload had no plain `INSERT`, no file over a page, and a process for each mount.
Its driver asks for integers in binary, and only answers in text are composed. So the nodes were given counters, and the report prints them.

| Run | Composed answers | Writes in shared commits | Patches |
|---|---|---|---|
| `mixed`, 7 minutes | 9 | 0 | 0 |
| Medley, 5 minutes | 2,061 | 0 | 0 |
| `throng`, 4 minutes | 8,482 | 5,977 | 0 |
| `shortcuts`, 5 minutes | 7,390 | 786 | 1,389 |

| Choice | Why | What it leaves out |
|---|---|---|
| A plain `INSERT` is a swap that expects no row | The model then judges a duplicate key too, unchanged. | |
| Ten paced forks make a node busy | A switch that forced sharing would not check the rule that decides it. | Loads of 32 writes |
| A large file's cells are three of its pages, and others are written again as they were | Edits pile up, and every byte of the file is still known. | The loss of such a rewrite |
| `shortcuts` is a second medley | Old seeds keep their meaning. | Schema changes in those episodes |

Only the first option of each was built. Two new planted bugs were each caught within a minute. An old one, `reveal-refused`, went uncaught for seven minutes: a refused merge no longer stages its files, so it had nothing to reveal.

None of the three bugs that were fixed was in a shortcut. All came from `--schemas`, and two of them from a view that reads no table.

## Covering 0.3.0

**Problem.** The checker worked out a merge's base from the tree of forks, and so knew only merges into an ancestor. Its keys were whole rows, files and objects, and all its clients had timeouts.

| Choice | Why | What it leaves out |
|---|---|---|
| The clients record each new merge's base | A model of who has seen which write would repeat Tine's own rule, and could share its mistakes. Between a pair of branches that share nothing else, the base is simply the source of their last merge. | Crossed histories, which `TestRandomTrees` has, without faults |
| For `--combine`, the cells are parts of one row, file or object | Joining parts is then the old compare-and-swap, so the model and the search did not change. | Edits that insert or remove lines |
| Appends have a check of their own | The longest read fixes their order, so no search is needed. | |
| New scenarios and faults are asked for by name | Adding to `mixed` or to the deck `all` would have changed what every old seed means. | `make chaos` alone runs none of them. |

Only the first option of each was built. Four planted bugs were caught under the new scenarios, each within a minute.

`mixed` was given 27 kept answers in nine minutes, since its branches are written through every node. `answers` was given 15,884 in 90 seconds. So the report counts them.

| Run | Commit | Verdict |
|---|---|---|
| Medley with two hosts, 4 minutes | Before `39b6820` | **Failed**: a leaked row, which was a lost update |
| `answers --stock --faults adrift`, one fault of 83 s | Before `40893b7` | **Failed**: relayed clients hung. Passed with that commit's change. |

[bugs-found.md](bugs-found.md) explains these, and the failure below.

## Runs for 0.4.0

`chaos run` made these runs on one machine of 32 cores, which other work kept at a load of 10 to 340. They use PostgreSQL 18 and the stand-in stores unless they say otherwise.
A *medley* is `--scenario medley --stock --schemas`: every kind of merge, kept answers, appends from two mounts, nested directories, schema changes and relayed clients.
*Shortcuts* is `--scenario shortcuts`: local mounts, shared commits, composed answers and patched files. A host is a row host of three servers.

| Run | Commit | Minutes | Operations | Merges landed | Faults | Verdict |
|---|---|---|---|---|---|---|
| Medley, two hosts, `--shared-mounts`, seed 71 | `ce1f119` | 3.5 | 148,016 | 278 | 18 | Passed |
| Shortcuts, `--shared-mounts`, seed 72 | `ce1f119` | 3 | 458,714 | 388 | 22 | Passed |
| `mixed --directory --bucket`, seed 66 | `2db1689` | 3 | 129,392 | 310 | 21 | **Failed**: seven blobs were left in the bucket. A second run left seven too, all 48-byte markers of the store, where one is needed. **Not fixed.** |
| Medley, one host, PostgreSQL 15, seed 62 | `2db1689` | 4 | 157,889 | 359 | 23 | **Failed** once: a view was read after its branch's discard. Fixed in `ce1f119`. |
| Shortcuts, `--shared-mounts`, PostgreSQL 15, seed 63 | `2db1689` | 4 | 242,074 | 246 | 25 | Passed |
| `edits` and `discards`, seeds 64 and 65 | `2db1689` | 4 | 96,868 | 567 | 26 | Passed |
| Medley, two hosts, `--turnover`, seed 56 | `c3ecb1c` | 5 | 113,212 | 227 | 23 | Passed |
| Shortcuts, `--shared-mounts`, seed 58 | `c3ecb1c` | 5 | 146,400 | 146 | 28 | Passed |
| `mixed --faults all`, one host, `--shared-mounts`, seed 59 | `c3ecb1c` | 7 | 193,746 | 401 | 42 | Passed |
| `flood`, with a budget of 512 MiB, seed 60 | `c3ecb1c` | 2 | 27,245 | 52 | 8 | Passed, at 500 MiB |
| `commits`, seed 61 | `c3ecb1c` | 2 | 69,344 | 0 | 8 | Passed |
| Medley, two hosts, `--turnover`, seed 56 | `e119f39` | 5 | 213,954 | 454 | 27 | **Failed**: four records were left on the hosts. The one statement that could write them is fixed in `3dd303c`. |
| `merges --schemas`, ten episodes, seed 57 | `e119f39` | 4 | 74,716 | 147 | 26 | **Failed** once: a fork showed a view's earlier text. Fixed in `53bb6aa`, with which that seed passed. |
| Shortcuts, two hosts, seed 55 | `e119f39` | 5 | 308,985 | 290 | 31 | Passed |
| `throng`, seed 54 | `e119f39` | 4 | 208,448 | 183 | 26 | Passed |
| Medley, seed 51 | `51cfddf` | 6 | 209,658 | 627 | 35 | Passed |
| `owned`, one host, seed 52 | `51cfddf` | 5 | 187,393 | 148 | 31 | Passed |

The runs of `throng` and shortcuts took the shortcuts that they are for: by the nodes' counts, at least 10,357 writes shared a commit, 34,706 answers were composed and 3,812 patches were made. Only a few merges into main overtook another, nine in a run at most.
Every [planted bug](../docs/checker.md#planted-bugs) was caught, at `c3ecb1c`, bar `reveal-refused`, which had lost its effect. It is caught since `2db1689`.

A rollout fails if one operation takes a minute, retries included, and the target is under 0.1%. `merges --schemas` **misses** that: 10 of 1,632 failed, each on a merge, while merges with schema changes were
being abandoned at every step. Side by side on that seed, this release failed 10 of 2,093 and 0.3.0 failed 13 of 2,742. In `owned`, seven failed through a mistake of the checker's, since mended. No other did.

These are the longest waits in seconds, in the three medleys that passed. Each kind of fault came only a few times, the load lengthens them, and a wait counts for every fault that it overlaps.

| Fault | Control calls | Files | Objects | Rows | Through the relay | Target |
|---|---|---|---|---|---|---|
| A node is killed, or loses its power or disk | 1.5 | 2.5 | 2.2 | 1.9 | 2.4 | 3 |
| A node is paused, frozen or cut off | **16.2** | **5.7** | **3.1** | **11.9** | **12.0** | 3 |
| A node loses only the database | 0.2 | 0.7 | 0.6 | **7.1** | **5.7** | 3 |
| Main's primary is killed, frozen or cut off | | | | 8.8 | 8.9 | 15 |
| A row host's primary, likewise | | | | 8.7 | 9.1 | 15 |
| Two nodes at once | 7.6 | 7.9 | 7.5 | 9.0 | 8.2 | |
| Every server loses power | 11.6 | 13.5 | 13.9 | 20.2 | 19.4 | |

The wait of 16.2 s spanned three faults of nodes, and was not traced. The wait for rows matches the ten seconds after which the database frees a silent node's locks.

### Not checked

- Any change after `ce1f119`.
- With this release's code: separate machines, clock jumps, any run over seven minutes, and the counts of 10,000 interrupted merges and 100,000 raced discards. Earlier runs cover those for 0.2.0, and six machines for 0.3.0.
- Ever: TLS, scoped tokens, the merge queue, `--choose`, `--exclude` and `--greatest`, git repositories, merges that cross among three or more branches, tables without a key,
  triggers, conflicts over constraints, changes of types, `TRUNCATE`, a branch's other databases, locks, renamed directories, files over 1 MiB, a local mount that is killed or released, `tine sync`,
  the promotion of a standby that lacks a commit, and a machine whose monotonic clock stops.
- A client that goes straight to a door with no timeout. It can hang on a dead machine.

## Runs for 0.3.0

The runs use PostgreSQL 18 and the stand-in stores. A *medley* is `--scenario medley --stock --schemas`: every kind of merge, kept answers, appends from
two mounts, nested directories, schema changes and relayed clients. "Hosts" are two row hosts of three servers each.

| Run | Commit | Covered | Verdict |
|---|---|---|---|
| Medley, 10 minutes, seed 11 | `e0c5d9d` | 326,779 operations, 1,202 merges, 55 faults | Passed |
| The same with hosts and `--turnover`, seed 12 | `e0c5d9d` | 394,104 operations, 1,021 merges, 56 faults | **Failed** once: a revert landed, and its repeated call was told that it could not. Fixed in `97cedbc`. |
| `mixed` with hosts and `--faults all`, 9 minutes, seed 13 | `e0c5d9d` | 386,464 operations, 1,589 merges, 57 faults | Passed |
| Medley on six machines, 9 minutes | `e0c5d9d` | 549,180 operations, 1,964 merges; 7 partitions, 2 pauses and 7 power cuts, of which two lost the disk and one took all six | Passed |
| The same with hosts | `e0c5d9d` | 534,314 operations, 1,296 merges; the same faults | Passed |
| The first two again, 6 minutes each | `04379dd` | 740,678 operations, 2,309 merges, 73 faults | Passed |
| Six machines again, without hosts and with, 4.5 minutes each | `04379dd` | 575,387 operations, 1,307 merges; in each, 2 partitions, a pause and 4 power cuts | Passed |
| Medley without hosts and with, 4.5 minutes each, seeds 41 and 42 | `38f5812` | 497,948 operations, 1,347 merges, 53 faults | Passed |

`chaos run` shared a 32-core machine with other work, at a load of about 100. On six machines, three virtual ones of two cores each ran a node and the file and S3 servers,
three of four cores ran PostgreSQL, and a seventh ran `chaos record`. A power cut there drops every write that was not synced.

A rollout fails if one operation takes a minute, retries included, and the target is under 0.1%. Two failed, of 2,217 and 3,255 in their runs, and both were merges into main that landed.
One took 72 s and was sent 40 times, across seven faults. The other took 71 s on six machines, while a database server lost power and then a node was cut off; why so long is not known.
The longest wait of a probe on six machines was 21 s, for rows through the relay.

These are the longest waits in seconds, in the first two runs.
Each kind of fault came only a few times, and the load lengthens them.

| Fault | Control calls | Files | Objects | Rows | Through the relay | Target |
|---|---|---|---|---|---|---|
| A node is killed, or loses its power or disk | 1.8 | **3.2** | 2.4 | 1.9 | 2.3 | 3 |
| A node is paused, frozen or cut off | 3.0 | **5.5** | **3.7** | **8.8** | **12.3** | 3 |
| A node loses only the database | 1.4 | 1.4 | 1.6 | **13.9** | **8.6** | 3 |
| Main's primary is killed, frozen or cut off | | | | 9.5 | 9.1 | 15 |
| A row host's primary, likewise | | | | 11.4 | 8.6 | 15 |
| Two nodes at once | 4.6 | 7.1 | 5.8 | 6.2 | 6.4 | |
| Every server loses power | 7.4 | 8.7 | 8.6 | 13.9 | 9.3 | |

## Runs for 0.2.0

No run below gave a wrong answer, lost an acknowledged write or was undecided. Five failed in other ways, and
[bugs-found.md](bugs-found.md) explains each.

Each run had an eight-core machine to itself, with PostgreSQL 18, unless it says otherwise. "Hosts" means two row hosts, and a third coming and going.

| Run | Commit | Covered | Verdict |
|---|---|---|---|
| `mixed`, 30 minutes | `370d79a` | 3.3 million operations, 204 faults, 63,708 rollouts | Passed |
| The same with hosts | `370d79a` | 2.9 million operations, 196 faults, 50,081 rollouts; 84 hosts added and removed | Passed |
| The same, another seed | `c4a27ae` | 1.7 million operations, 167 faults | **Failed** at 26 minutes: a host never joined. Fixed in `341d783`. |
| `mixed`, 12 minutes without hosts and 13 with | `7eb34d1` | 2.6 million operations, 172 faults, 49,516 rollouts | Passed |
| `merges`, two seeds | `c4a27ae` | 10,474 merges interrupted, 3,787 more than once; mostly by abandoning the attempt, with 241 faults of processes | Passed |
| `merges` with hosts, two seeds | `c4a27ae` | 10,278 interrupted, 4,121 more than once; 283 faults | Passed |
| The same, one more | `7eb34d1` | 3,715 interrupted, 1,335 more than once; 85 faults | Passed |
| `discards`, two seeds | `c4a27ae` | 101,694 discards raced both a read and a fork; 193 faults | Passed |
| `discards` with hosts, three seeds | `c4a27ae` | 87,213 raced both; 293 faults | **Two failed**: a removed host was not emptied. Fixed in `7eb34d1`. |
| One of those two again | `7eb34d1` | 24,964 raced both; 61 faults | Passed |
| One host, struck every few seconds as it comes and goes; four runs on a shared machine | `7eb34d1` | 288 faults; 30 hosts added and removed | **One failed**: a host never joined |
| That seed again, on a shared machine | `341d783` | 126 faults; 18 hosts added and removed | Passed |
| `mixed` with hosts, 8 minutes, on a shared machine | `341d783` | 1.0 million operations, 49 faults; 25 hosts added and removed | Passed |
| Six two-core machines, 8 minutes | `c4a27ae` | 0.5 million operations; 7 partitions, a clock jump, and 8 power cuts, 3 with the disk lost and one of all six | Passed |
| The same with two row hosts on them | `d7dc6ec` | 0.5 million operations; the same faults | Passed |
| `--schemas`, 12 minutes without hosts and 12 with | `d7dc6ec` | 1,309 merges, 133 faults | Passed |
| `commits`, 6 minutes without row hosts and 6 with | `d7dc6ec` | 31,542 writes of unknown outcome; 50 primaries cut off | Passed |
| `edits`, 5 minutes | `d7dc6ec` | 6,781 merges, 34 faults | Passed |
| `--bucket --directory`, 10 minutes | `d7dc6ec` | 1.0 million operations, 70 faults | Passed |
| PostgreSQL 15 with hosts, 12 minutes | `d7dc6ec` | 18,919 rollouts, 84 faults | Passed |
| `flood`, with a budget of 512 MiB | `d7dc6ec` | 13 floods | **Failed**: 524 MiB. Fixed in `c4a27ae`. |
| The same seed, and three more | `c4a27ae` | 50 floods; 466 MiB at most | Passed |
| The 17 planted bugs | `d7dc6ec` | | All caught |

A rollout fails if one of its operations takes a minute, retries included. The target is under 0.1%. One failed in all these runs, of
69,024 in `merges` with hosts. The checker's clients time out and move to the next node; one that sets no timeout can hang on a dead machine.

The longest wait of such a client, in seconds, in the two runs at `370d79a`: without row hosts, then with.

| Fault | Control calls | Files | Objects | Rows | Target |
|---|---|---|---|---|---|
| A node is killed, or loses its power or disk | 1.6, 2.0 | 2.5, 2.3 | 2.7, 2.2 | 0.3, 2.2 | 3 |
| A node is paused or cut off | 1.7, 2.2 | 2.3, **3.1** | 3.0, 3.0 | 1.1, **6.2** | 3 |
| Main's primary is killed, or loses its power or disk | | | | 5.9, 3.9 | 15 |
| It is paused or cut off | | | | 9.4, 7.1 | 15 |
| A row host's primary, either way | | | | 8.4 | 15 |
| Two nodes at once | 10.7, 5.9 | 11.7, 7.4 | 10.3, 6.8 | 1.1, 5.1 | |
| Every server loses power | 4.6, 6.3 | 5.0, 6.5 | 4.8, 6.3 | 4.6, 7.4 | |

On six machines, cutting off a node and a database server together held rows up for 13.3 s at most.

## Seed 8103, after the stand-ins' repair

0.6.0's run of that seed ended with a blob that had two copies. On `99f52ed`, which repairs by order of arrival, it ran once: 431,093 operations, 33 faults and no violation. The 32nd fault, before which the earlier run had given up, came on time.
That seed also passed three times on 0.6.0, so this run alone does not show the fix. The stand-ins' own tests do.
