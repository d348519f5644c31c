# Runs of the promise check

Each is a run of [test/promises](../test/promises/README.md) on a 32-core machine that was busy with other work. The load is the one-minute average at the end of each fault.

| Run | Commit | Seed | Minutes | Calls | Faults | Load | Verdict |
|---|---|---|---|---|---|---|---|
| 1, before the recorder had `parts`, `settings`, `migrations` and `git` | `8fb42ee` | 31 | 12 | 440,900 | 40, of all 33 kinds | 61 to 134 | **Broken**: 41 `conflict`, 1 `state`, 3 `time`. Judged again with the rule below: 5 `conflict`, 3 `time`. |
| 2, those four alone, with `--real` | A little after `4b4a58f` | 5 | 1 | | None | About 250 at the end | **Broken**: 1 `partial` |
| 3, all the work | `8b491d5` | 32 | 12 | 288,260 | 34, of all 33 kinds | 118 to 228 | **Broken**: 3 `conflict`, 1 `hang`, 3 `time` |
| 4, all the work, with `--stock-limits` | `8b491d5` | 7 | 0.5 | | None | About 100 at the start | **Broken**: 1 `conflict` |
| 4, all the work | `47fe975` | 41 | 12 | 710,628 | 39, of all 33 kinds | 22 to 55 | **Broken**: 1 `state`, 5 `conflict`, 2 `time`. See [below](#run-4). |
| 5, all the work | `1740bfa` | 42 | 12 | 440,701 | 38 | 65 to 143 | **Broken**: 3 `conflict`, 4 `time`, none of them traced. Merges in one web were refused for having no exact schema in common. SQL waited 5.1 s after `no-database`, and control calls once 5.6 s. |
| 6, all the work | `ac3c835` | 51 | 12 | 736,787 | 38, of all 33 kinds | 40 to 116 | **Broken**: 1 `answer`, 2 `conflict`, 2 `partial`, 3 `time` |
| 7, `webs` and `parts` | `ac3c835` | 53 | 3 | | None | About 80 at the end | **Broken**: 1 `conflict`, 1 `partial` |
| 8, all the work | `913a9f7` | 54 | 5 | 198,903 | 17, of 17 kinds | 82 to 114 | **Broken**: 1 `time` |
| 9, all the work | `c92c2dd` | 61 | 12 | 295,023 | 34, of all 33 kinds | 78 to 261 | **Broken**: 4 `conflict`, 1 `hang`, 1 `time` |
| 10, all the work | `4ffc66d` | 62 | 12 | 599,671 | 38, of all 33 kinds | 36 to 168 | **Broken**: 12 `conflict`. It was followed by run 11 because the code changed once more. |
| 11, all the work | `9ad6632` | 63 | 12 | 538,313 | 38, of all 33 kinds | 13 to 107 | **Broken**: 18 `conflict`. Judged again with [the stricter rules](#joins-and-what-since-leaves-out): 15 `join` besides. |
| 12, all the work | `49fb307` | 71 | 12 | 303,774 | 33, of all 33 kinds | 79 to 153 | **Broken**: 15 `conflict`, 3 `hang`, 1 `rollouts`, and with the stricter rules 6 `join`. One `discard` and one `recovery` were the checker's own. |
| 13, all the work, with `--real --stock-limits` | `49fb307` | 72 | 9 | | 1 | 113 | **Broken**: 27 `hang`, 1 `rollouts`, 4 `recovery`, 2 `join` |
| 14, all the work | `55e04fb` | 73 | 12 | 363,444 | 35, of all 33 kinds | 93 to 214 | **Broken**: 10 `join`, 1 `time` |
| 15, all the work | `e8e5a3a` | 74 | 12 | 555,458 | 39, of all 33 kinds | 37 to 77 | **Broken**: 1 `whole`, 3 `conflict`, 14 `join` |
| 16, all the work | `0d3a708` | 81 | 12 | 201,402 | 27, of 27 kinds | 99 to 379 | **Broken**: 1 `join`, 2 `hang`, 3 `time` |
| 17, all the work, with `--real --stock-limits` | `0d3a708` | 82 | 12 | 302,570 | 31, of 31 kinds | 110 to 266 | **Broken**: 15 `join`, 2 `time`. The 2,798 real files and 2,418 real objects ended as main has them. |
| 18, all the work | `7885a81` | 83 | 12 | 613,826 | 37, of all 33 kinds | 26 to 164 | **Broken**: 1 `partial`, 1 `git`, 3 `conflict`, 9 `join` |
| 19, all the work | `4041017` | 91 | 12 | 219,927 | 29, of 29 kinds | 87 to 153 | **Broken**: 1 `join`, 1 `hang` |
| 20, all the work | `9c13584` | 92 | 12 | 255,981 | 31, of 31 kinds | 74 to 346 | **Broken**: 1 `join`, 1 `time` |
| 21, the two kinds of fault that run 20 missed | `9c13584` | 93 | 2.5 | 67,072 | 6 | 196 to 237 | **Broken**: 3 `join` |
| 22, all the work | `81e2a3f` | 94 | 12 | 352,541 | 36, of all 33 kinds | 20 to 224 | **Broken**: 1 `partial`, 6 `join`, 1 `conflict`, 1 `hang`, 1 `time` |
| 23, all the work, with a fix that was then undone | `8641d7a` | 95 | 12 | 470,336 | 38, of all 33 kinds | 24 to 121 | **Broken**: 1 `partial`, 2 `join`, 1 `crash` |
| 24, all the work | `7f8908a` | 2701 | 12 | 365,640 | 37, of all 33 kinds | 51 to 179 | **Broken**, by the judge of that commit: 4 `join`, 1 `discard`. See [below](#runs-24-to-28). |
| 25, `webs`, `parts` and `ladders` | `7f8908a` | 2702 | 5 | 111,011 | None | 98 to 171 | **Broken**, by that judge: 1 `join`, 1 `conflict` |
| 26, `webs` and `parts`, no row host | `5ef2bca` | 2703 | 6 | 109,516 | None | 105 to 312 | **Broken**, by that judge: 5 `join`, 2 `conflict`. By today's: 2 `conflict`. |
| 27, `webs` and `parts`, one row host | `5ef2bca` | 2704 | 6 | 106,183 | None | 105 to 306 | **Broken**, by that judge: 11 `join`, 11 `conflict`. By today's: 2 `conflict`. |
| 28, all the work | `0ecf4bf` | 2705 | 12 | 535,095 | 41, of all 33 kinds | 22 to 404 | **Broken**: 1 `state`, 4 `conflict`. Judged again with two rules mended: 3 `conflict`. With [a third](#a-second-reader): none. |
| 29, all the work | `abdf8dd` | 2721 | 12 | 654,529 | 42, of all 33 kinds | 14 to 95 | **Broken**: 5 `conflict`. See [below](#run-29). |
| 30, all the work before `moves`, with `--real` | `78d6910` | 6101 | 8 | 369,066 | 26, of 26 kinds | 26 to 96 | **Broken**: 16 `conflict`, 1 `since`. By today's judge: 1 `since`. See [below](#runs-30-to-33). |
| 30a, `moves`, one row host | `78d6910` | 6103 | 0.7 | 13,637 | None | About 30 at the start | **Broken**: 4 `move`, 22 `handle`, 6 `discard`, 1 `answer` |
| 30b, `moves` | `78d6910` | 6104 | 6 | 59,538 | 22, of 22 kinds | 57 to 97 | **Broken**: 9 `move`, 16 `handle`, 10 `discard`, 1 `answer`, 12 `hang`, 3 `time`, 2 `recovery` |
| 30c, `moves` made faster, on local mounts alone, to get a mount's stacks | `78d6910` | 6105 | 1.5 | 17,864 | None | Not noted | **Broken**: 10 `hang`, 1 `rollouts`, 1 `recovery` |
| 31, all the work | `0c7ff28` | 6106 | 12 | 511,272 | 36, of all 33 kinds | 63 to 160 | **Broken**: 31 `conflict`, 3 `handle`, 4 `discard`, 2 `answer`, 14 `hang`, 4 `time`, 2 `recovery`. By today's judge, 2 `conflict` and 2 `handle`, and the rest alike. |
| 31a, `moves`, one row host | `5ff0207` | 6107 | 5 | 73,892 | 19, of 19 kinds | 76 to 174 | **Broken**: 8 `discard`, 5 `answer` |
| 32, all the work | `b639c71` | 6108 | 5 | 218,116 | 16, of 16 kinds | 19 to 234 | **Broken**: 1 `conflict`, 1 `time` |
| 33, all the work | `cc6942d` | 6109 | 12 | 690,224 | 37, of all 33 kinds | 38 to 109 | **Broken**: 1 `state`, 3 `conflict`, 1 `handle`, 1 `answer`, 1 `time`. See [below](#run-33). |
| 34, all the work before `limits` | `e9f83c1` | 7101 | 3 | 78,206 | 8, of 8 kinds | 202 to 290 | **Broken**: 1 `move`, 1 `once`, 1 `rollouts`. See [below](#runs-34-and-later). |
| 34a, `limits`, one row host | `e9f83c1` | 7103 | 1 | 6,339 | 3 | 232 to 268 | Held |
| 34b, `webs` and `parts`, one row host | `e9f83c1` | 7104 | 4 | 72,881 | None | About 260 | Held |
| 35, all the work | `feb1982` | 7105 | 5 | 182,625 | 16, of 16 kinds | 159 to 198 | **Broken**: 1 `git`, 1 `answer`, 1 `discard`, 1 `time` |
| 35a, `webs` and `parts` | `feb1982` | 7106 | 7 | 139,585 | None | About 180 at the start | **Broken**, by that commit's judge: 1 `partial`. By today's: none. |
| 36, all the work | `feb1982`, with the fixes of `move` and `time` | 7108 | 6 | 212,732 | 16, of 16 kinds | 113 to 172 | Held |
| 37, all the work | Just before `3f2d656` | 7109 | 6 | 263,721 | 19, of 19 kinds | 86 to 145 | **Broken**: 1 `answer`, 1 `conflict` |
| 38, all the work, with the three kinds of fault that had found bugs | `3f2d656` | 7111 | 3 | 193,386 | 14 | 40 to 75 | **Broken**, by that commit's judge: 1 `conflict`. By today's: none. Its five restarts cost 0.6 s at most. |
| 39, all the work | `bd439e9` | 7112 | 12 | 918,345 | 41, of all 33 kinds | 22 to 46 | Held. See [below](#run-39). |
| 40, all the work, beside the whole test suite | `8bc4216` | 8101 | 12 | 194,521 | 25, of 25 kinds | 117 to 261 | **Broken**: 49 `hang`, 5 `time`, 2 `discard`, 1 `rollouts`, 1 `recovery`. See [below](#runs-40-and-41). |
| 41, all the work | `459bd3f` | 8102 | 12 | 943,348 | 39, of all 33 kinds | 12 to 32 | **Broken**: 1 `state` |

In run 23 none of 664 rollouts failed. Clients waited at most 2.7 s after one node's fault, 11.7 s after a primary's, and 21.5 s when every server was killed.

## Breaches

| Runs | Check | What happened | Cause, or case in test/bugs/merges |
|---|---|---|---|
| 1, 3, 4 | `conflict` (P28) | A branch reverted a merge and was merged back. That undid the other side's changes to a table without a key, with no conflict. Six webs, of which two were traced. | `A-undoing-a-refresh-then-merging-undoes-mains-keyless-rows` |
| 2 | `partial` (P31, P37) | An ancestor that `--since` had left out was merged later, and landed without what it had taken from a third branch. | `B-since-declines-what-the-ancestor-took-from-a-third-branch` |
| 1, 3 | `conflict` (P29) | A merge was refused over a table that "an earlier merge left out", though none had. Two webs. 0.4.0 passes the case. | `D-a-choice-counts-another-table-as-left-out` |
| 3 | `hang` | One merge into main took 89 s, retries included, at a load of 145 to 180. | Not proved. Its source had just taken main twice, which took 5 s each time. Five faults struck meanwhile, some 20 s apart, and an aborted merge starts afresh. |
| 1 | `time` (P49) | With one node cut off from the databases alone, SQL was shut for 5.3 s, at a load of 110. | A node takes about six seconds to stand aside, so the load is not the cause. |
| 1 | `time` (P49) | 3.1 s after `adrift` at a load of 79, and after `partition` at 70 | Not traced |
| 3 | `time` (P49) | 3.6 s after `mute` at a load of 203 and after `freeze` at 204; 3.2 s after `ambush` at 144 | Not traced |
| 6 | `answer` (P46) | Just after a row host's failover, a batch was told that a table did not exist. | The failover lost a generated view, and a statement inside a batch is not repeated. |
| 6 | `conflict` (P29) | Main's reload of a table was refused twice on its way through a sibling. | Another fork's `--since` merge had left a gap that counts for every table. |
| 6 | `partial` (P31) | A merge landed without an object that its source had taken from a third branch. | An earlier `--since` had declined it for good. |
| 6 | `partial` (P37) | `--since` with `--combine` joined the later column of a row that was built on a change left out. | That is meant, and loses nothing, but [Merging](../docs/merging.md#leaving-earlier-changes-out) called it a conflict. |
| 6 | `time` (P49) | 3.1 s after `freeze` and `vanish`, and 3.4 s after `mute`, at a load of 57 to 71 | Not traced beyond the known wait for a silent node |
| 7 | `partial` (P28) | `--combine` joined a file from a base that the target had left out. A merge back then undoes the edit that was left out. | Only the source's gaps kept a base from being shared. |
| 7 | `conflict` (P29) | A refresh was refused over an inherited row without a key, which another branch had removed on main. | A documented refusal, which the judge allows only if main itself removed the row |
| 8 | `time` (P49) | One control call took 3.3 s as a frozen node was thawed, at a load of 90. | Not traced |
| 9 | `conflict` (P29) | In two webs, a branch reverted its child's merge, and three of its later merges were refused at the child's own rows. That merge had also carried an ancestor's work. | `D-revert-of-a-childs-merge-conflicts-if-it-carried-other-work` |
| 9 | `conflict` (P29) | A merge was refused over earlier changes that a `--since` had passed over. | `D-what-since-passed-over-cannot-land-later` |
| 9 | `hang` | One refresh took 136 s, retries included, at a load of 132 to 257. Some twenty of its calls met the recorder's timeout of six seconds. | [A merge whose caller hangs up starts afresh](bugs/a-merge-whose-caller-times-out-starts-afresh-for-ever.md). That may explain run 3's too. |
| 9 | `time` (P49) | 3.0 s, just over the bound, for SQL after `deaf`, at a load of 261 | The node hung up after 2.4 s, and one probe took 0.7 s more to be answered by another. |
| 10 | `conflict` (P29) | In five webs, ten merges were refused over earlier changes that a `--since` had passed over. In most, the source had taken later work of the very ancestor that was left out. | `D-what-since-passed-over-cannot-land-later` |
| 10 | `conflict` (P29) | One merge was refused after the revert of a descendant's merge that had carried an ancestor's work. | `D-revert-of-a-childs-merge-conflicts-if-it-carried-other-work` |
| 10 | `conflict` (P29) | One was refused likewise, though the merge had carried only descendants' work. One of those had gone out of use, and was probably reclaimed: the record has no discards of a web's branches. | `D-revert-of-a-childs-merge-conflicts-if-it-carried-a-reclaimed-forks-work` |
| 11 | `conflict` (P29) | In four webs, eleven merges were refused over earlier changes that a `--since` had passed over. | `D-what-since-passed-over-cannot-land-later`, by the words of the refusal |
| 11 | `conflict` (P29) | In one web, four were refused after the revert of a child's merge that had carried an ancestor's work. | `D-revert-of-a-childs-merge-conflicts-if-it-carried-other-work` |
| 11 | `conflict` (P29) | A refresh was refused twice over a row without a key that a child had added and removed. | `D-refresh-conflicts-over-a-keyless-row-that-a-child-added-and-removed` |
| 11 | `conflict` (P29) | A refresh was told that "the target has rewritten this table, and an earlier merge left that out". Its web had no exclusion, revert or choice for that table, and had passed main's changes between cousins. | Not traced. It resembles run 6's. |
| 11 to 13 | `join` (P33) | 15, 6 and 2 merges with `--combine` were refused at changes that do not meet, though they had at most two bases. | `D-forks-that-have-both-taken-main-cannot-combine`, by the words of the refusal. For rows it has none, as in that case. |
| 12 | `conflict` (P29) | In four webs, thirteen merges were refused over earlier changes that a `--since` had passed over. | `D-what-since-passed-over-cannot-land-later`, by the words of the refusal |
| 12 | `conflict` (P29) | In one web, two were refused after the revert of a child's merge that had carried a later state of an ancestor. | `D-revert-of-a-childs-merge-conflicts-if-it-carried-other-work` |
| 12 | `hang`, `rollouts` (P52) | Two merges took 61 and 87 s, and one was given up after 152 s, which failed 1 of 954 episodes. Their calls kept meeting the recorder's timeout of six seconds. | [A merge whose caller hangs up starts afresh](bugs/a-merge-whose-caller-times-out-starts-afresh-for-ever.md). Why an attempt took so long, beyond the load and the faults, is not traced. |
| 12 | `discard` | As a node was cut off, a discard was answered with 503, "the branches are discarded, but not every store has heard yet". | The judge takes any error with the word "discarded" for a live branch's. It is left as strict as it was. |
| 12 | `recovery` | The run was killed while it searched the logs, after the last reads had finished with nothing leaked. | The pattern for crashes took minutes over lines of 70 KB, and is now anchored. Run again, it finds none. The search for secrets did not finish, so P68 is unchecked in this run. |
| 13 | `hang`, `rollouts`, `recovery` (P48, P52) | Main's server ran out of its 100 connections, and still refused clients eleven minutes later, after the work had stopped. 24 of 248 episodes failed, and no further fault was struck. | The default pools of three nodes need more than 100, and idle ones are never closed. `core/C-idle-pools-keep-a-stock-server-full-for-ever` |
| 14 | `join` (P33) | Seven merges with `--combine` were refused at changes that do not meet. | `D-forks-that-have-both-taken-main-cannot-combine`, whose fix came after the run began. The merges of each web were replayed, with the writes to that one cell and no faults. `55e04fb` refuses all seven, and `82276d8` lands them. |
| 14 | `join` (P33) | Three more, in two webs, are still refused when replayed on `82276d8`. | [A branch that both sides took had left something out](bugs/forks-cannot-combine-once-a-branch-that-both-took-has-left-something-out.md) |
| 14 | `time` (P49) | One `tine fork` took 3.2 s as a node was restarted, at a load of 126. | Not traced. The node gave up its leaderships as it stopped. Other control calls of that moment took up to 5.8 s, retries included. |
| 15 | `whole` (P12, P27) | One listing in a mount of main showed a directory under both its old name and its new one. It overlapped the merge that renamed it, just after a node's restart. | [A listing in a mount shows part of a merge](bugs/a-listing-in-a-mount-shows-part-of-a-merge.md), whose case needs no fault. It is not proved that this was the same. |
| 15 | `join` (P33) | Six merges with `--combine` were refused at changes that do not meet, since "each side has taken a merge that the other lacks". | [A branch that both sides took had left something out](bugs/forks-cannot-combine-once-a-branch-that-both-took-has-left-something-out.md). Each is refused when replayed as for run 14, on `e8e5a3a`. Five land without their web's exclusions, and one without its reverts. |
| 15 | `join` (P33) | Seven more were refused in those words. | Not traced to a case, though the words suggested that one. Six are still refused when replayed without exclusions. Five of them have `--since`, for which [the fix](bugs/forks-that-have-both-taken-main-cannot-combine.md) looks for no shared cut, and the sixth lands once no earlier merge has `--since` either. The seventh lands when replayed. Traced later: in the five, [`--since` left nothing out](bugs/since-a-branch-that-has-landed-keeps-a-merge-from-combining.md). The sixth's shared cut is turned down by `isExact`, as in the row above. In the seventh both sides had [chosen against the bases](bugs/combine-loses-a-value-that-both-sides-had-chosen-against.md), at other keys, which the first replay left out. |
| 15 | `join` (P33) | One was refused since "an earlier merge left out a change to this". Its source had just reverted two merges. | It is refused when replayed, and lands without the reverts. Traced later, by reading the record: the source's change was a revert's undoing of the target's own edit, for which [merging](../docs/merging.md#revert) promises a conflict. So the judge asked too much. It has not been changed. |
| 15 | `conflict` (P29) | A fork took main twice, and its merge into its parent was then refused three times: "the source has rewritten this table, and an earlier merge left changes to it out". Before the first, its web had no exclusion, revert or choice. Every server was killed during the second refresh. | Traced later: the parent had inherited [another web's owed gap](bugs/a-rewritten-table-conflicts-in-the-merge-that-lands-what-since-passed-over.md). |
| 16 | `join` (P33) | One merge with `--combine` was refused, since "an earlier merge left out a change to this". Its source had reverted a sibling's merge that carried the target's edit of that row, and the target had then edited another column. | A script of those steps is refused alike. The join would undo the target's first edit, which [Merging](../docs/merging.md#leaving-things-out) calls a conflict. So the judge seems to be wrong here. It is left as it was. |
| 16 | `hang` | Two refreshes from main took 77 and 87 s, retries included, at a load of 228 to 379. | Not proved. The first carried 33,149 rows. Staging such a merge took 10 to 20 s, and nodes were failing meanwhile. |
| 16 | `time` (P49) | Control calls waited 6.8 s after `restart`, at a load of 280. Mounts waited 3.1 s after `empty-disk` at 360, and 4.9 s after `kill` at 365, when objects were just over the bound too. | Not traced |
| 17 | `join` (P33) | In three webs, seven merges with `--combine` were refused, since "an earlier merge left out a change to this". | The first of each web was replayed as for run 14. Each is refused, and lands without its web's reverts. Not reduced further, so some may be the judge's mistake, as in run 16. |
| 17 | `join` (P33) | In one web, three were refused since "each side has taken a merge that the other lacks". | The first lands when replayed, and is refused if a branch that both sides took is discarded before it. That branch had gone out of use; the record has no discards. [Combining](../docs/combining.md) names this limit. |
| 17 | `join` (P33) | In three webs, five more were refused in those words. | The first of each is refused when replayed. One, in a web with three, lands without the exclusions, like `D-forks-cannot-combine-once-a-branch-that-both-took-has-excluded-something`. The other two have `--since`, and land only with neither that nor exclusions. |
| 17 | `time` (P49) | 3.2 s for objects and 3.6 s for SQL after `ambush`, at a load of 248; 3.7 s for control calls after `no-database`, at 241 | Not traced |
| 18 | `partial` (P28, P33) | A target had taken one version of a row by a choice, and then edited a third column. A merge with `--combine` kept that edit, and replaced the two chosen columns with the source's. The judge wanted the row unchanged. | The judge's mistake: see [a choice in a web that leaves things out](#a-choice-in-a-web-that-leaves-things-out). |
| 18 | `git` (P34) | One merge with `--combine` was refused with `tree_shape`: a directory in `.git/objects` "would be removed, but would still hold" an object. A node was down, and the call had been repeated. | [`git gc` removed a directory in which the target kept a loose object](bugs/git-gc-conflicts-over-a-directory-of-objects-after-a-join.md). Fixed. |
| 18 | `conflict` (P29) | In one web, after two merges with `--since`, a merge was refused three times over earlier changes that "this merge cannot land". | [A third branch had taken only what the target had](bugs/since-conflicts-over-a-third-branch-that-took-only-what-the-target-has.md). Open. |
| 18 | `join` (P33) | Three merges with `--combine` were refused, since "an earlier merge left out a change to this". | In each, the source had reverted a merge from a branch that does not descend from it, and the target had written on top of what that merge brought. [Merging](../docs/merging.md#leaving-things-out) says that `--combine` does not join that, and a script of three steps gets the same refusal. The judge excuses it only while the target still shows the reverted version itself. It was left as it is, so it still objects. |
| 18 | `join` (P33) | Six were refused since "each side has taken a merge that the other lacks". | Four were reduced, by dropping steps while the refusal stayed, to limits that [Combining](../docs/combining.md) names. In one, both sides had taken a branch that had excluded something. In one, [that branch had merged with `--since`](bugs/branches-cannot-combine-once-both-took-one-that-merged-with-since.md). In two, the target had not taken the `--since` whole. The other two are not traced: a replay of that row's writes joins it. |
| 19 | `join` (P33) | One merge with `--combine` and `--since` was refused, since "each side has taken a merge that the other lacks". | It is refused when replayed with no fault, and lands without `--since`, or without the writes and choices at other keys. It resembles `D-forks-cannot-combine-once-both-have-chosen-at-another-key`, but was not reduced. |
| 19 | `hang` | One merge into main took 67 s, and then landed. | The wait spanned an `ambush` of main, 16 other merges into main, and the killing of every server. Why it did not land in the six seconds before that killing was not traced. |
| 20 | `join` (P33) | A refresh with `--combine` was refused, since "each side has taken a merge that the other lacks". | `D-a-fork-cannot-combine-with-main-once-it-has-a-winner-that-landed-with-since`. Open. |
| 20 | `time` (P49) | After `mute:node`, at a load of 115, one S3 probe waited 3.1 s. | The groups had new leaders after 2.3 s, and the relay cut its connection after 2.6 s. The repeat's 0.5 s was not traced. |
| 21 | `join` (P33) | Three merges were refused at one row, after its source had reverted a sibling's merge. | By the record, the documented refusal of run 18. Not replayed. |
| 22 | `partial` | A merge overwrote a change of main's that its source had never seen. | [`--since` had left it out](bugs/a-fork-overwrote-mains-change-that-since-left-out.md). Open. |
| 22 | `join` (P33) | Four merges were refused after reverts, and two since "the base is in doubt". | None was replayed. The four are probably the documented refusal. One is like `D-since-keeps-a-winner-that-has-taken-main-from-combining`. One had no earlier revert, exclusion or choice, and matches no case. |
| 22 | `conflict` (P29) | Rows without a key were refused after several reverts, since "the source has reverted the merge that brought it the opposite change". | The refusal is deliberate. Whether this history deserved it was not traced. |
| 22 | `hang`, `time` | One merge took 64 s across three faults of several nodes. After `vanish:node`, at a load of 82, control calls waited 3.1 s. | Not traced. |
| 23 | `partial` | A branch took a third's change to one column, had a snapshot taken, and changed another. `--since` that snapshot joined the later change alone. Merges of the branch and of the snapshot then landed without the first, and the check demands it of the snapshot's. | A script of those steps gives the same without that fix. The third branch's merge is then a conflict at that row, or lands it if there was no join. Merging says that such work lands when the third branch is merged. The check was left as it is, and still objects. |
| 23 | `join` (P33) | Two merges were refused since "each side has taken a merge that the other lacks", after exclusions and `--since`. | Not replayed. |
| 23 | `crash` | While a row host's primary was cut off, a standby logged `PANIC: could not open file "pg_wal/…"`, following a timeline that forked inside a record at a segment's end. It streamed again 6 s later. | It looks like PostgreSQL's own fault. Not traced. |

In runs 20 and 21, with no fault and at loads over 150, SQL on new forks once waited 12.4 s and once 19.2 s. Neither was traced.

In run 1 a row host's pruning twice failed with a syntax error. `tine.oldest()` had handed on a bare number for a table's name, as happens with one that has just been dropped. Pruning is retried, and nothing leaked.

## Changes to the judge

- **A revert leaves things out.** Since 0.5.0, a branch that reverts what it took from a branch that does not descend from it has not seen those writes. The replay demanded that a merge back land, which gave
  most of run 1's breaches. It now demands a conflict at those keys, and that the schema be kept. That is what showed the bug in tables without a key.
  At first it allowed either outcome in four cases, and so was less strict than the rule that it replaced. Each now has one:

  | The target's version was reverted in the source, and | The merge must |
  |---|---|
  | The two values are equal | Conflict at a row with a key. Land a file, an object or a row without a key. |
  | The reverted merge came from a descendant that carried others' writes | Conflict at those others' writes, and land on the descendant's own. |
  | A failed call or an idle revert may have written the cell again | Conflict. It may land only if a merge has offered the source that cell once more, since the record cannot tell whether that brought the second write. |
  | The cell is a table or a column | Keep it, with no conflict. |
- **Equal contents are a later write.** A merge that brings a file with the contents that the target has lands it all the same, so that a revert does not remove it. The replay kept the target's version,
  and in run 6 objected when a revert was refused there. It now demands that refusal, for rows too, wherever the equal value came from another branch.
- **More promises.** Webs now record diffs (P41), `--after-merge` (P37), `--greatest` (P34) and choices that a write has made void (P36). Run 6 was recorded without them, and run 7 with them.
- **A later change can land alone.** The replay demanded a conflict wherever the source had written on top of a change that `--since` left out, and in run 6 objected to a join.
  0.4.0's manual calls that a conflict too. But it also says that `--combine` joins conflicts in every merge, and its list of those that remain does not name this one. Its tests demand the join, and P37 promises only that later changes land alone.
  With `--combine`, the replay now allows one more outcome: the join whose base is the version left out. It counts as the target's own write, so what was left out stays unseen.
  Run 6's join is still a breach if its record is changed to land the whole row, or nothing.
- **A choice moves the base.** The replay took the latest version that both sides have for the base, though a choice had kept an older one. So in run 3 it objected to a merge that lost nothing.
  It now takes what the source showed when it was merged. This was changed while run 3 was under way, whose verdict is by the new rule.

A second reader, who wrote none of the first three changes, found no replaced rule less strict than its promise. As a test, 10,537 verdicts of run 6's webs were falsified, one at a time: a refusal
made to land, or a landing refused at one cell. The judge of `ac3c835` and the new one caught the same 10,200. In the others both allow either verdict.
That was an old gap: wherever both sides changed a cell, a refusal passed, even with `--combine` or `--greatest`.

### Joins, and what `--since` leaves out

The rule that let a later change land alone allowed more than the one outcome named above. It also allowed a repeated join, and the target's value to stay, in any later merge of that source.
These rules replace it and close the old gap. `--corrupt` plants a wrong web for each. The judge of `49fb307` passes all nine, and this one catches all nine.

| The merge | Must now | Planted as |
|---|---|---|
| Has a second `--since`, whose base holds newer versions | Leave those out too | `second_since_is_ignored` |
| Carries an ancestor whose change an earlier join left out | Bring that change, or be refused | `plain_merge_skips_the_ancestor` |
| Offers a new version with the value that was joined before | Be refused, without `--combine`. Only an exact repeat of the version may change nothing. | `rewritten_row_is_skipped` |
| Has `--since`, and an earlier one passed over the same change | Be refused, or join the later change alone. Before, it could land whole. | `what_was_passed_over_lands` |
| Brings an ancestor's change, which a fork had undone before it landed with `--since` | Not bring it back | `undone_change_comes_back` |
| Has `--combine`, at most two bases, and changes that do not meet | Join them | `columns_are_not_joined` |
| Has `--since` and `--combine`, and a later change that can land alone | Join it, the first time and while only that ancestor is left out | `later_change_is_not_joined`, `next_change_is_not_joined` |
| Comes from a branch that has reverted a join with another's work, which the target holds | Be refused. Before, it had to land. | `reverted_join_is_passed_back` |

The fourth and the last each allow an outcome that was a breach, since [Merging](../docs/merging.md) names it, and forbid the one that lost or leaked a change.

Each of the 65 joins of runs 11 and 12 was also turned into a refusal. The old judge caught none, and this one 58. The other seven are at cells of which an earlier merge had left something out, where the manual allows a conflict.
Those two runs break only the rule for joins. But at `49fb307` scripts show Tine doing what the second, fourth, fifth and last rows forbid, and refusing the repeated join of the seventh. So the webs seldom reach those states.

A second reader, who wrote none of this, found no rule less strict than its promise. The nine planted webs were judged again, with the same result. Then both judges were given every outcome
of each merge and revert in random webs of one row, over 800,000 in all. The new judge forbade about 7,000 that the old one allowed, and allowed 20 that it forbade. Nine were a later change joined alone under `--since` and `--combine`, as in the fourth row.
Eleven were refusals of a plain merge, and each that was read came from a branch that had reverted a join, as in the last. Those webs had no exclusions, choices, files or failed calls, for which the rules were only read.
One doubt remains. The last rule also demands a refusal when the target is a fork that merely inherited the join. The older rule does the same for a version that was not joined, and nothing is lost by it, but P29 read strictly would have that merge land.

The replay still demands that a revert land where a later merge removed the same file, or made the same directory. That is against P35, and must change with the fix.

### A revert of a redo

A branch reverts a merge, reverts that, lands, and reverts again. The judge took the redone version for seen, so it demanded that the next merge land, and undo the other branch's edit.
[Merging](../docs/merging.md#revert) promises a conflict there. Now what a redo writes joins the gap whose changes it puts back, so the judge forbids that landing and allows only the conflict. It is planted as `reverted_redo_is_passed_back`, which the judge passed before.

Whoever [fixed that bug](bugs/reverting-a-combined-refresh-that-has-landed-undoes-mains-edit.md) proposed a wider rule: that every version which a reverted merge wrote as its own be left out, if anything is.
A second reader refused it. In a web written by hand it allowed a false conflict, and forbade the landing, at a join with a child's row that no other branch had written. The narrower rule is that reader's.
On the webs of three recorded runs, with 361 reverts, all three judges report the same.
Another reader confirmed that the planted web passes the old judge and fails the new. On 299,000 outcomes of random one-row webs the two never differed, so those webs seldom reach the rule.

### A choice in a web that leaves things out

In run 18 two branches made opposite choices at one row. The target kept Q over its own X, and the source kept another write of X's values over Q. The source then took the target, which changed nothing, since it had received Q.
The target edited a third column, and took the source with `--combine`. Tine joined from Q, which is what the target showed when it was merged, so the source's values landed beside the edit.

That is right. The source has seen Q, and the target has never received the source's write. Without the edit, a plain merge replaces Q with it, as one did earlier in the same web with no objection. A script of those steps gives both results.
The judge took the target's X for a base too, found the source's values equal to it, and so demanded that the source's write be dropped.

"A choice moves the base", above, already says otherwise, but only plain webs recorded what a source showed. Now webs with `--since` and `--exclude` do too, for cells of which nothing is left out. One landing is demanded in place of another.
The one that was demanded is planted as `choice_is_lost_in_a_join`: the old judge passes it, and the new one catches it, as the rules for plain webs do. On 314 such webs of nine records, the two judges differ only in this breach.
A second reader found the line to be the plain webs' rule, and no less strict, by reading alone.

### The documented refusals

No run had passed, and most breaches were refusals that the manual names, so a real one could hide among them. Runs 24 to 27 were used to write these rules, and run 28 is the first that they had not seen.

Excusing a refusal by its words would have been short, and would let Tine refuse whatever it liked. So `routes.py`, which went with [the gaps](ancestry-by-key.md), works out from the history alone which refusal is due,
and the judge demands it there and forbids it elsewhere. For that, webs now record their discards, and which forks are snapshots. Its conditions were read from the manual, and made exact from Tine's code.
So it can share a mistake with Tine about when to refuse. It cannot excuse a wrong value, since those rules are as they were.

| The manual says | The judge demanded | It now demands | Planted as |
|---|---|---|---|
| Nothing joins with over two bases, or from a third branch that is discarded, has left out work or has been chosen against by both, or with some uses of `--since` | The join, with at most two bases | The outcome of a merge without `--combine` there, and the join elsewhere | `discarded_branch_is_a_base`, `third_branch_is_no_base` |
| Nothing joins on top of a change that is left out | The join, unless the target still showed the reverted version | No join, if either side has reverted a base's version | `join_undoes_what_was_reverted` |
| A revert of a descendant's merge leaves out what other branches wrote or took meanwhile, and in named cases whole tables or everything | That a merge back land on all of the descendants' own writes | A conflict at those cells, and a landing at the rest | |
| It also leaves out a later version that it replaces by ours | That a merge back land over that version | A conflict | |
| A later merge of the same change is a conflict for a revert | A landing, if that change was a choice | A conflict, if that choice rejected the target's own version | `revert_undoes_a_later_choice` |
| A choice gives way unless there are two bases, or the key was left out | Either outcome in those cases, and with any third branch for a base | That it give way with one base. Otherwise a conflict, or with `--combine` a join, which is the target's own write. | |
| `--since` cannot bring main's writes | Nothing: any 422 passed | That refusal exactly when it is due | `since_brings_main`, `since_is_refused_for_nothing` |
| A third branch conflicts if `--since` has skipped its copies of an ancestor's work | A landing | That conflict, in webs without main | |
| A branch that may have lost writes is marked | Nothing | The mark if a closed file is missing, and none if the mount sent everything; a marked fork; `incomplete` until `accept-loss` | `loss_is_not_marked`, `marked_branch_merges` |

Two changes only allow more, and mend mistakes of the judge's:

- A discard's own 503 says "the branches are discarded, but not every store has heard yet". It was taken for a live branch's answer, in runs 12 and 24. Only those words of that call are exempt.
- A conflict over another client's table was already allowed in a web that holds main and has left something out. The judge knew such a web by its own cells, and so missed one that had written none on main. It was made to go by the merges, which [allowed too much](#a-second-reader).

To see that nothing else was loosened, 10,094 verdicts of runs 26 and 27 were falsified, one at a time: a refusal made to land, or a landing refused at one cell. In 260 the old judge had already objected to the web.
Of the rest, both judges caught the same 9,133, the new one 21 more, and the old one none more. Five of the six planted webs pass the old judge, and the new one catches all six.

Wrong guesses:

- **A gap is known by the merge that made it.** A side that has reverted the same stretch by itself has left out the same work, and Tine joins. Gaps are compared by what they leave out.
- **A gap lasts.** One that `--since` made is filled by the next merge that has the work.
- **"The base is in doubt" means that the route forbids every join.** Files say the same when two bases give different results.
- **A revert conflicts with any later choice against a version that its target had received.** It does only if the target or an ancestor wrote that version.

Still looser than the manual: a refusal passes at any cell of which something has been left out, a double rename's conflict is allowed and not demanded, a revert may conflict or land after another branch's choice,
and any other 422 passes. In runs 24 to 27 the only other one was a branch's revert of a dropped column. Still stricter: the other conflicts over work that `--since` passed over count as breaches.

### A second reader

Read the rules above against the manual, since their conditions had come from Tine's code. None let a value be replaced by a side that had not seen it. Five accepted more than the manual does.

| Rule | It accepted | Now |
|---|---|---|
| A choice that cannot give way | Any edit with `--combine`, and any removal of a file or object without it | Every base must give the same join. Five records need no more. |
| A revert of a mixed merge | Conflicts at all of a descendant's files, if *anyone* had written over another branch's. That is Tine's test. | Only if a descendant did, as the manual says. Tine's wider refusal is open: `D-a-revert-leaves-out-a-childs-files-if-two-others-wrote-one-file`. |
| Other clients' conflicts in a partial web | Any, once the web had used `--since` or an exclusion | As before that change, and also once something of theirs may have been left out. Run 27 has two `conflict` again: a refresh was refused over a table that only main had truncated. That is **not traced**: replays of the web's merges on later code, without its choices, land. |
| Copies that `--since` has skipped | Any other conflict beside that one | The others are judged. |
| A table without a key, an older rule | A conflict at any row, if both sides had changed one | Only at the row that it names |

Run 28's last three breaches are one history. A third branch added a row without a key, and a fourth took it and removed it. The source took both, and reverted the removal. Its merge into a branch that had neither
change would add the row, and the manual makes that [a conflict](../docs/merging.md#leaving-things-out) whatever the target has. The judge now demands it. It is due 51 times in five records, and no such merge landed.
In 48 the target had the change that was left out. In these three it did not, so the refusal protects nothing, and a row with a key would land.

Each of run 28's 805 refusals without a choice was made to land. The judge catches every one that 0.5.0's judge does, and 33 more.
Two new planted corruptions, of the first rule and of this one, pass the earlier judge and are caught now. Run 24's two objections for lack of the mark on snapshots go once the marks are inferred from its `--since` merges.

The older allowance for other clients' conflicts remains, and lets two refusals like run 27's pass in run 28.

Tine lands two things that the manual, read strictly, refuses, and the judge accepts both. One is a `--since` that brings main's writes and leaves nothing out. The other is an edit of a file or object against a choice,
with two bases, where the choice equals both bases or the edit. Neither replaces anything unseen.

## That the new checks can fail

On 0.4.0, with no faults, seed 6 and 90 s of work, `partial` failed in 4 of 17 webs and `settings` 992 times. `migration` and `git` held there, so only `--corrupt` shows that they, and `write-back`, can fail.
On run 3's record, `--corrupt` caught all 46 corruptions, on run 8's all 50, and on run 11's all 59.

## The other checker

`make chaos CHAOS='--directory --bucket --seed 33'` passed just after `b05c58d`, at a load of 100 to 250: five minutes, 207,904 operations, 37 faults, 412 merges landed, and none of 3,517 rollouts failed.
`make chaos` passed on `49fb307`: five minutes, 256,261 operations, 31 faults, 595 merges landed, and none of 4,884 rollouts failed.
It passed on `8a2d028`, at a load of 46 to 115: 364,337 operations, 31 faults and 6,985 rollouts. Two waits, of 3.1 and 5.4 s, were not traced.

## Run 4

`make promises PROMISES='--seed 41 --minutes 12'` ran on `47fe975`, on one machine of 32 cores at a load of 22 to 55, with PostgreSQL 18, two row hosts and the stand-in stores.
It recorded 710,628 calls under 39 faults of 33 kinds. None of 862 rollouts failed, and nothing leaked. **Not every promise held:**

| Breaches | What happened |
|---|---|
| 1 | A merge [overwrote what a revert had undone](bugs/reverting-a-reclaimed-siblings-merge-undoes-it-on-main.md), with no conflict. |
| 1 | A merge [left out a column](bugs/a-column-that-a-revert-brought-back-never-merges.md). |
| 4 | A merge had a [false conflict](bugs/a-since-merge-blocks-other-forks-refreshes.md). |
| 2 | Clients waited for over 3 s after one node's fault. |

These are the longest waits, in seconds.

| Fault | Control calls | Files | Objects | Rows | Target |
|---|---|---|---|---|---|
| A node is killed or restarted, or loses its disk | 2.1 | 2.3 | 2.3 | 1.4 | 3 |
| A node is paused, frozen or cut off | 2.2 | 2.4 | **3.1** | **3.2** | 3 |
| A node loses only the database | 0.0 | 0.6 | 0.6 | **5.1** | 3 |
| Main's primary is killed, paused or cut off | 8.0 | 0.0 | 2.0 | 8.0 | 15 |
| A row host's primary, likewise | 0.6 | 0.0 | 0.0 | 8.1 | 15 |
| Two nodes, or every server, at once | 15.5 | 15.4 | 15.3 | 15.6 | 60 |

## Runs 24 to 28

Run 24 found no loss, hang, leak or missed time, and none of 522 rollouts failed. Clients waited at most 3.0 s after one node's fault, just within the bound, 8.1 s after a primary's, and 15.3 s when two nodes were killed.

| Runs | Check | What happened | Cause |
|---|---|---|---|
| 24 | `join` | Three merges were refused since "each side has taken a merge that the other lacks". | Documented. The rules above demand each. |
| 24 | `join` | A fourth was refused in those words. | Probably its base had been discarded: that branch is never used again, and is gone by the web's end. This record has no discards, so today's judge still objects. It objects twice more for lack of the mark on snapshots. |
| 24 | `discard` | A discard got a 503 while two nodes were paused. | The judge's mistake |
| 26 | `conflict` | Ours, for a file that the source had edited and the target renamed, met a second conflict: "the source renamed it" to its own path. | **A bug of Tine's**, in the rule for double renames. A merge gives a file a derived inode number, which the search for new names knows, and the test of whether it stayed did not. Fixed in `f2deed7`. `D-ours-for-a-file-that-the-target-renamed-conflicts-as-a-rename-to-its-own-path` |
| 25 to 27 | `join`, `conflict` | All the others | Refusals that the rules above demand or allow, bar [two in run 27](#a-second-reader) |
| 28 | `state` | A branch had reverted a row's addition. Another chose to keep that row, and its merge brought the row back. | The judge's mistake. A choice is a write, which [reaches even those that left out what it kept](../docs/merging.md#choices). The judge had that rule for every table with a key but the one that keeps transactions from being repeated. Mended after the run. |
| 28 | `conflict` | A merge was refused at a row that an earlier `--combine` had joined, with a result equal to the source's. | The judge's mistake. What is joined is the target's own write, and it took that one for the source's version. Mended after the run, for every such row. |
| 28 | `conflict` | Three merges of one branch were refused at a row without a key. It had taken the row's addition, then its removal, and reverted the removal. The target had neither. | By the record, the [documented](../docs/merging.md#leaving-things-out) conflict over an addition whose removal was left out. The judge knew it only where the target has the removal. [Mended later](#a-second-reader). |

Run 28 found no loss, hang, leak or missed time, and none of 735 rollouts failed. Clients waited at most 2.7 s after one node's fault, 7.8 s after a primary's, and 14.6 s when two nodes were killed.
Once, with no fault, SQL waited 6.2 s, which was not traced. Each of the six reasons why nothing joins was met, 67 times in all, and 37 branches were marked as incomplete. The two mended rules change no verdict of runs 24 to 27.

## Run 29

It found no loss, hang, leak or missed time, and none of 911 rollouts failed. Clients waited at most 2.8 s after one node's fault, 7.7 s after a primary's, and 20.0 s when every server was killed.
The five breaches were traced by reading the record, and none was replayed. The judge of `8cf510c` reports the same five. No rule was changed afterwards, so today's still does.

| Web | What happened | Reading |
|---|---|---|
| 629 | A merge replaced a file, where the judge wanted a conflict. The target had kept its version by a choice, and reverted that merge. The source had earlier seen that very version, and chosen its own. | Nothing unseen was replaced. The judge still counts the reverted choice as the target's write, and the manual does not say whether it is one. |
| 664 | A merge added an object, where the judge wanted a conflict. The target had taken its removal while it lacked the object, and reverted that merge. The source had then chosen its own over that absence. | Nothing unseen was replaced, and a choice settles its conflict for both sides. The judge takes the target to show the removal still, since the revert changed no value. |
| 359 | A row conflicted with a choice that had kept its removal. The source had since reverted that removal, and so had again what the choice rejected. | The manual's conflict for a branch that has seen what was rejected. The judge exempts a rejected version on which the kept one was built. |
| 531 | A binary file conflicted between two choices, of which one had rejected what the other kept. Each side had taken a merge that the other lacked, and they had one base. | Within the manual's words, but the judge demands that a choice give way with one base. Why Tine did not was not found. |
| 62 | A table conflicted, as "the two sides have no exact schema in common". The target had taken its drop, and the source had it from a branch that had reverted that drop. | **Probably a false conflict of Tine's**: the manual has a merge back keep the schema. It has no case. |

## Runs 30 to 33

These are the first with `moves`, which resets and rebases a branch under its users. Its first 45 seconds, with no fault, found four bugs.

| Runs | Check | What happened | Outcome |
|---|---|---|---|
| 30a, 30b | `move`, `handle` (P95) | A file was held open through a rebase, and then a reset to an earlier snapshot. It went on showing what had been stepped over. On a local mount, **synced writes through it were lost**. | The rebase had given it a new inode number. Fixed in `a6d81c5`. |
| 30a, 30b | `handle` (P94) | A fork or merge that raced a move was told for good that its branch was discarded. | Fixed in `a6d81c5`, but run 33 has one more. |
| 30a to 31a | `answer`, `discard` (P94) | A login to a real database that raced a reset got `XX000`, or "branch discarded". | Fixed in `f279cfa`. |
| 30a to 31a | `handle`, `discard` (P99) | A rebase ended the sessions of a real database. | Unchanged. The manual now says so. |
| 30b, 30c, 31 | `hang`, `recovery` | A live local mount never finished a reset, and all the branch's doors waited. It was flushing for a reader when the move came, and each waited for the other. | Fixed in `8e0a9f1`. |
| 30b, 31 | `time` (P49) | While one branch was stuck so, other branches' mounts took 4.4 s to leave a silent node. | By reading, they shared a probe that was made for the stuck branch. Changed in `39b3eff`. No later run had a stuck branch, so that is not verified. |
| 31 | `handle` (P100) | A rebase was refused because main had reverted somebody else's merge. | Narrowed in `68b3c9a` to branches that an earlier rebase gave that merge, as the manual now says. |
| `make chaos` | `isolation` (P13) | One `read` on a default mount gave the start of one version of a file and the end of another. With three writers, about 2,500 of 2.6 million reads had another version's last byte. 0.5.0 had none in 178,000. | The mount stored that byte in a cached page, to tell the kernel the size. Fixed in `a17b3e2`. On `cc6942d` none of 2.9 million is torn. |
| 30 | `since` (P81) | A merge was refused for bringing main's writes, though its `--since` was a snapshot of the target, and so left nothing out. | **Open**, with no case. It changes nothing, and is within the manual's words. |
| 31, 32 | `conflict` | In webs 741 and 77 a merge replaced a version that the target had kept by a choice, in a merge that it then reverted. The source had seen that very version. | **Open**: it is run 29's web 629. Read from the record, and not replayed. |
| 31 | `conflict` | In web 650 a directory conflicted. The target had reverted its addition and then that revert, and the source had chosen its absence in between. | **Open**, and not replayed. It changes nothing. |
| 32 | `time` (P49) | SQL and S3 waited 3.1 s after `mute`, at a load of 41. | **Not traced** |

`run` cuts no power, since its disks are in memory. So `make chaos` ran on `59deced` with young blobs on, one row host, seed 6102 and only faults of power, disks and two nodes: four minutes, 260,028 operations, and 27 faults, of which 15 cut the power.
Nothing was lost, and none of 4,324 rollouts failed. Its one violation is the torn read above. It was not run again.

Three rules changed, each after the manual had:

| Rule | Before | Now |
|---|---|---|
| A merge of a snapshot that the target has in its past | Had to land. The new answer was "refused with no report" 45 times in runs 30 and 31. | Must land nothing, have no conflict and change nothing. The judge works out the past from the forks. |
| A session of a real database that is told "its branch discarded, reset or rebased" | `discard` | Allowed only while a reset or rebase of that branch lands. For a rebase that is less than P99 asks. |
| A rebase that asks for `--drop-left-out` | `handle` | Allowed only if an earlier rebase of that branch ran between a merge into main and its revert. That is less than P100 asks, and is allowed, not demanded. The rebase is then made with the flag, and must lose no mark. |

On run 32's record, `--corrupt` caught all 94 corruptions, of which 22 are new.

## Run 33

It found no loss, hang or leak, and none of 1,694 rollouts failed. Every read fitted, through 240 resets and 151 rebases. Clients waited at most 3.5 s after one node's fault, 7.3 s after a primary's, and 12.4 s after several servers'.
All seven breaches are open and have no case. Each was read from the record, and none was replayed. No rule was changed afterwards.

| Check | What happened | Reading |
|---|---|---|
| `state` (P31) | In web 333 a merge left a table that the judge wanted dropped. The source had taken it from the target, and reverted that. The target had meanwhile removed it by a revert, and restored it by another. | The target's restoration stands, so nothing unseen was replaced. But the source's removal neither landed nor conflicted. Which is due was not settled. |
| `conflict` (P29), three | In web 389 a directory conflicted. The target had reverted its addition and then that revert, and the source had a choice of its absence. | As in run 31's web 650. It changes nothing. |
| `handle` (P94) | A merge into a live branch was told "branch discarded". Two rebases had overtaken it while a node was frozen. | **A bug of Tine's**: `overtaken` is due. Nothing landed. |
| `answer` (P46) | A login to a branch's other database got `XX000`, "the keeper's connection was lost", just as its node regained the databases. | **A bug of Tine's**: a code that clients repeat is due. |
| `time` (P49) | A control call took 3.5 s after a node's restart, at a load of 109. | **Not traced** |

## Runs 34 and later

These are the first with ancestry by key, and from 34a with `limits`. Up to run 37 their builds had the tag `faults`, with nothing armed. Each had a new seed.

| Run | Check | What happened | Outcome |
|---|---|---|---|
| 34 | `move` (P93) | An overwrite in a local mount was seen before a reset, and landed after it. | [Fixed](bugs/a-write-showed-on-both-sides-of-a-reset.md), but for a writer that stalls in the kernel |
| 35 | `time` (P49) | Control calls took 5.4 s after a node's restart. Run 33's 3.5 s also followed a restart, and was not traced. | [Fixed](bugs/a-restart-stalled-other-nodes-changes-for-five-seconds.md). It was not the load. |
| 35 | `git` (P34) | After `git gc`, two branches could never join their repository again. | [Fixed](bugs/a-repository-stopped-joining-after-git-gc.md) |
| 35 | `answer`, `discard` (P94) | A session of a branch that had changed hosts was told that it was discarded. | [Fixed](bugs/a-session-that-could-not-follow-its-branch-called-it-discarded.md), by reading |
| 37 | `answer` (P46) | A merge got 500, since the server had ended its transaction as idle while its node was paused for 13 s. | Fixed: it gets 503. `TestATransactionThatTimedOutIdleIsUnavailable` |
| 37 | `conflict` (P29) | In web 371, columns that the target had reverted and restored conflicted with their author, who had taken the revert. Nothing changed. | **Open**: `D-a-column-that-was-reverted-and-restored-conflicts-with-its-author`. It takes a third branch's table, which the source gave back and the target has. The base then has to be assembled, and has the columns. |
| 38 | `conflict` (P35) | In web 7 a branch took the removal of a file that it never had, reverted that, and later got the file. The revert of that revert then landed, and left the file. The judge demanded a conflict. | The judge was wrong; see below. |

Three rules changed. No limit or timing did.

| Run | Before | Now |
|---|---|---|
| 34 | A rollout's dry run that "cannot tell" was `once`, and a failed rollout. The manual allows that answer if there are schema changes, and so did `answer` and the webs. | A rollout that changed the schema asks again, and must have its answer within the minute of `hang`. For any other it is still a breach. |
| 35a | Two branches had each joined the same two changes of a row, and one then took the other. From either base one column has changed on both sides, so the judge demanded a conflict. | With two bases, a column that both sides have as one of those does counts as unchanged. Tine's code meant that, and the manual now says it. The value is both sides' own, so nothing seemed to be overwritten. [That was too wide](bugs/two-equal-changes-counted-as-one-after-crossed-merges.md). |
| 38 | A revert that left a file or object absent, as it was, had written it. So its own revert had to conflict with a later write there. | That later write must stay, with no conflict. Tine's code meant that (`replaced`), and the manual now says it. |

Run 36 is the first of all the work to hold by the judge that it ran with. After one node's fault its clients waited up to 2.9 s of the 3, so a busy machine leaves little room.

### Young blobs' files, with power lost

| `make chaos` | Seed | Minutes | Operations | Faults | Violations |
|---|---|---|---|---|---|
| With one row host, and faults of power and disks | 7102 | 5 | 152,338 | 30, of which 13 cut the power, 6 of them to every server | None |
| With the annex's `fsync` taken out, to see whether that shows | 7107 | 2.5 | 103,933 | 16, of which 4 cut every server's power | **None** |

So the first run says little about that `fsync`. A node seldom flushes its state, and until then its log brings the contents back.
Two more runs therefore had nodes that were patched to sweep and flush every second, and no fault but lost power:

| With that patch | Seed | Minutes | Operations | Faults | Violations |
|---|---|---|---|---|---|
| With the `fsync` taken out | 7110 | 0.7 | 31,363 | 7 | 22. Every node found its annex damaged after the first cut. |
| With it in | 7110 | 2 | 103,084 | 19, of which 10 cut every server's power | None |

The patch was not kept, so `make chaos` as it stands would probably miss the loss of that `fsync`.

## Run 39

It ran once, on the ordinary build, with a seed that was chosen beforehand and the judge as [a second reading](changed-checks-of-0.6.0.md) had tightened it. It is the first run with all 33 kinds of fault to have no breach.
None of 2,074 rollouts failed, through 268 resets, 166 rebases and 144 moves between row hosts. Clients waited at most 2.6 s after one node's fault, 6.4 s after a primary's, and 14.0 s after several servers'.

The `stock` rollouts repeat nothing, so the bound on failures does not count them. Of 244, 26 failed, each across a fault: 22 lost their SQL connection, and in 4 the S3 SDK ran out of attempts.

The load was far below that of runs 34 to 37, so this says little about recovery times on a busy machine. Run 37's false conflict is still open, and was not met.
Two fixes came after it: `39dc9ba`, to how main's extensions are read, and `5b3c3c1`, to how a migration copies rows into the history.

## Runs 40 and 41

Each ran once, with a seed that was chosen beforehand. The program is the same in both. No breach was traced to its cause or fixed.
The judge had just been loosened in two places about definitions, by `41642be`, and a second reader found that it agrees with the manual. The judge from before that reports run 41's breach too.

**Run 40** shared the machine with the whole suite. It found no wrong value.

- Most of its hangs are merges that met several faults in a row, and took up to 157 s.
- One reset waited for a row host that was down, until the recorder's 90 s ran out and it ended the local mount's process. One file call there never returned, and three new mounts of the branch got no answer.
- Twice a live branch's session was ended with the `57P01` of a discard, reset or rebase. The first was during a rebase, so the judge may be at fault.

**Run 41** had the machine to itself, and none of those came back. It has one wrong read, in web 541:

1. A branch makes a table, and forks two children, on different row hosts. Each child drops the table.
2. The children merge into each other several times. One also takes a third sibling and the parent, which both still have the table, and reverts two merges and one revert.
3. That child merges into the parent, with `--combine`. It lands, and the parent still has the table.

The drop should have landed. The parent had received the other child's drop and its revert by way of the third, so one drop was probably taken for the other. A row host's fault overlapped the last merge, and is not ruled out. It looks like the kind of `merges/B-a-column-that-was-given-back-does-not-land-with-a-childs-change`, but was not cut down to a case.
A candidate fix for that one made `involved` in `manifest/pasts.go` count inherited receipts that were given back. It passed its case, and was held back since it also changes the pasts of rows without a key.

## Run 42

`d656e7d`, seed 10101, five minutes, once. It was started by one who had written some of the fixes, on a machine at a load of 20 to 114. It recorded 337,547 calls under 17 faults, met every recovery time, and failed.

| Breaches | Cause |
|---|---|
| 20 `hang`, 1 `rollouts`, 1 `recovery` | One bug, met twice: [a mount was refused by its own earlier attempt](bugs/a-mount-was-refused-by-its-own-earlier-attempt.md). The code is as in 0.6.0, so run 40's mounts that got no answer may have met it too. Fixed. |
| `state`, web 134 | The judge. One branch removed a directory that another had renamed. That is now a conflict, and ours removes the new name. `web.go` knows only the conflict in which the source renamed, and applied the choice to the old path alone. Ours there also removes a file that the target edited, which is listed as a known issue. |
| `state`, web 225 | The judge. A branch took another's work, gave it back, and merged a row into its parent, which reverted that and merged into it. Given-back work no longer counts as carried, so the revert travels, as the manual says. `Web.merge` in `episodes.py` still counted it as foreign. |

A reader who wrote neither the fixes nor the judge (a model) cut both webs down, and ran them on this code and on 0.6.0. The judge has not been mended for them, so it can report both again.

## Runs 43 to 46

These ran while [the judge was made stricter](a-stricter-judge.md), beside other work. Each seed ran once. One more run, with seed 10202, was started by mistake beside run 43, and was stopped and deleted unjudged.
The verdicts are by the judge as it ended up. The drafts that ran with 44a to 45b also had false alarms, which that entry describes.

| Run | Commit | Seed | Minutes | Calls | Faults | Load | Verdict |
|---|---|---|---|---|---|---|---|
| 43, the earlier recorder | `67fee08` | 10201 | 2 | 222,993 | 7 | 22 to 43 | **Broken**: 1 `time`. By that commit's judge also 1 `state`, since it did not know that theirs keeps both halves of a rename out |
| 44a, `webs`, `parts`, `migrations`, `moves`, `checkouts` | `67fee08` | 10203 | 1.5 | 86,304 | None | 40 to 58 | **Broken**: 1 `log`, 1 `sync` |
| 44b, all before `counters` and `large`, six kinds of fault | `67fee08` | 10204 | 3 | 195,091 | 8 | 63 to 85 | **Broken**: 82 `handle` |
| 44c, `webs`, `parts`, `moves`, `checkouts` | `7ac2b66` | 10205 | 3 | 154,227 | None | About 54 | Failed by the draft, and held by today's judge |
| 44d, `webs`, `checkouts`, `counters`, `large` | A little after `7ac2b66` | 10206 | 2.5 | 93,337 | 8 | 46 to 57 | **Broken**: 3 `conflict`, 3 `answer`, 1 `hang`, 1 `rollouts` |
| 44e, the last three, with planted bugs | The same | 10207 | 1 | 17,456 | None | 21 to 44 | Caught, as meant: a sync that bars no late commit (2 `sync`), file locks that are all shared (8 `lock`), and a host that does not wait to show a fork (6 `behind`, 2 `ahead`) |
| 45, all the work | A little before `614b204` | 10208 | 5 | 330,526 | 16 | 55 to 89 | **Broken**: 84 `handle`, 1 `conflict`, 1 `time`. All 99 corruptions were caught, once one that crashed the judge had been mended |
| 45a, `--managed` | `6481717` | 10209 | 2 | 116,885 | 6 | 80 to 102 | **Broken**: 1 `handle`, 1 `hang` |
| 45b, `--real --stock-limits` | `6481717` | 10211 | 1.5 | 90,679 | 3 | 54 to 70 | **Broken**: 1 `lock`, 2 `answer`, 1 `time` |
| 46, all the work, with a seed chosen beforehand | `45c54d8` | 10210 | 5 | 95,172 | 7 | 132 to 330 | **Broken**: 14 `hang`, 112 `time`, 1,083 `handle`, 1 `answer`, 1 `rollouts`. No wrong value |

| Runs | Check | What happened | Outcome |
|---|---|---|---|
| 45b | `lock` | [A transaction lost its advisory lock](bugs/a-transaction-lost-its-advisory-lock.md), and an update with it | Fixed |
| 44a | `log` | [A rebase said that it had landed](bugs/a-rebase-that-was-cut-off-said-that-it-had-landed.md), and had not | Fixed |
| 44a | `sync` | [A conflict at a file that was only touched](bugs/a-sync-overwrote-a-touched-file-after-two-resets.md) | Fixed |
| 44d | `answer`, two | [A file's lock was lost in a move](bugs/a-lock-that-was-taken-during-a-move-was-lost.md) | Fixed |
| 44d | `answer` | [A merge got a 500](bugs/a-merge-failed-while-a-host-forgot-a-sequence.md) | Fixed |
| 44b, 45 | `handle` | Once a reset had dropped a write, a file that stayed open took no other | Fixed: `B-a-file-that-stays-open-takes-no-write-once-a-reset-has-dropped-one` |
| 44b, 45a | `handle` | A default mount's `read` failed with `ESTALE` just as a reset, or a rebase, ended | **Open**, with no case. By reading, `Cache.fetch` passes `ErrMoved` on, where other calls follow the move |
| 44d | `conflict` | A refresh conflicted at a row that only main had reverted and restored | Cut down to `D-a-fork-cannot-take-main-once-a-new-table-has-been-reverted-and-restored` |
| 45 | `conflict` | Work that had been given back was offered again, unchanged | Cut down to `D-work-that-was-given-back-conflicts-if-it-came-by-a-branch-that-had-given-back-other-work` |
| 44d | `hang`, `rollouts` | SQLite in WAL mode stayed locked | The recorder's mistake: its other mount still had the database open |
| 43, 45 | `time` | A fork took 3.3 s just as a paused node woke, and a mount 4.0 s after `partition:node` | **Not traced** |
| 45a | `hang` | A merge of main into a fork met three faults in a row, and took 61 s | **Open.** It probably had to copy the table of `large`, which makes all such merges heavier |
| 45b | `answer`, `time` | Two sessions got `08006` with no fault, on full servers. One write of main's got no answer in 8 s | **Not traced** |
| 46 | `hang`, `time`, `rollouts` | At ten times as much load as cores, merges, rebases and diffs took up to 154 s. Single cuts took up to 17 s, which is longer than the recorder gives an attempt | **Not traced** further. The load is the likely cause, but that was not shown |
| 46 | `handle` | 1,082 are calls in a mount that the recorder ended, after a rebase had taken 90 s. The other is a rebase that it gave up | They follow from those hangs |
| 46 | `answer` | SQLite got an I/O error while its branch's rebase hung | **Not traced** |

Judged again, run 42's web 225 holds. Its web 134 cannot, since that record lacks the rename's new name; the same history is now a test. Its partial web 32 has a new `conflict`: a merge with `--since` was refused over a table that only main had truncated,
as in run 27. Four attempts to replay it landed, so it is **not traced**.

## Run 47

| Run | Commit | Seed | Minutes | Calls | Faults | Load | Verdict |
|---|---|---|---|---|---|---|---|
| 47, all the work | `3066c9a` | 10221 | 5 | 225,959 | 15 | 27 to 169 | **Broken**: 48 `handle`, 3 `answer`. No wrong value, and no missed time |
| `make chaos` | `3066c9a` | 10220 | Under 6 | 453,697 | 36 | 81 at the start, 71 at the end | No violation. None of 8,811 rollouts failed |

| Check | What happened | Outcome |
|---|---|---|
| `handle`, 21 on one branch and 27 on another | A node failed while the branch moved to another row host, and a default mount's commit got an unknown outcome, as the manual allows. But `node.failed` stands until the file's last writer closes, and the recorder holds one open. So its later writes to that file got `EIO`, for 12 and 17 s in all | **Open**: `D-a-file-that-stays-open-takes-no-write-once-one-has-failed` |
| `answer` | [A node stood aside once its stores had returned](bugs/a-node-stood-aside-once-its-stores-had-returned.md). The first guess was the stores' new pulse, but the bucket's probe does not use that | Fixed |

Two fixes for the mount were read through, and neither was built. The mount could ask the next branch for the outcome, as an heir does. But after a reset, a new file could then be taken for the snapshot's at its path.
Or the failure could belong to the descriptors that were open at the time. That is the right one, and needs a new field in the mount's journal and a rule for mappings.

The longest waits were 2.9 s after one node's fault, 7.1 s after a primary's, and 14.4 s after two nodes'. The longest call was a merge, of 36 s.
Six attempts timed out with no fault. All were the webs' writes, which are given 1.5 s. Five were still logging in, four of them as the run began. They were not traced further.

## Run 48

All the work, on `3673473`, with seed 10222, for five minutes: 16 faults, at a load of 11 to 27. **Broken**: 17 `time`, 12 `handle`, 4 `conflict`, 2 `sync` and 1 `join`.
The causes come from the record and from reading. None has been repeated or fixed, and the judge is unchanged.

| Check | What happened | Verdict |
|---|---|---|
| `time` | A migration that backfilled a table, and added, dropped and renamed columns, merged into main at 42 s. For 10 s new forks hung on both row hosts, and two rebases held their writers. Two of the followers' sessions met lock timeouts as it began. | **The product. Cause not found.** The followers may have waited for a `deadlock_timeout` of 10 s, or retried in silence |
| `handle` | Writes to an open file after one had failed | The open bug of run 47 |
| `conflict`, partial web 4 | A inserts a row, and its child updates it. The child merges into T `--since` A, with theirs. A then conflicts with T. | **The product.** Probably `ancestry.Horizon` takes a version that nobody wrote for a pruned writer's |
| `join`, partial web 27 | C deletes and inserts a row, and merges into its parent P. They edit different columns. P lands in T, and C in P with ours. C then cannot combine into T `--since` P. | **The product.** Probably the mark counts although T has it |
| `conflict`, web 316, twice | Choices kept a file and rejected its renamed directory, which is a conflict of the tree's shape | The judge: `strands_an_entry` misses an entry that has its own choice |
| `conflict`, web 316 | Ours at a path showed a second conflict there, over a rename | It looks like the open `D-a-conflict-at-a-path-hides-one-over-a-rename-from-it` |
| `sync`, twice | Another client removed a file, and the checkout synced its own removal of it. A reset took that sync back, and the checkout made a file at that path again. The sync sent it, where the judge wants it left out or refused. | Not settled. Nothing was lost: the checkout takes the absence for its own |

The longest waits of the probes were 2.5 s after a node's fault, and 6.0 s after a primary's.

## Runs 49 and later

Each is five minutes of all the work, with a new seed, run once, beside other work on 32 cores. They were started by one who wrote the fixes between them (a model). The verdicts are by the judge that each ran with.
One more was started by mistake before run 56 had ended, and was stopped while it was still compiling.

| Run | Commit | Seed | Calls | Faults | Load | Verdict |
|---|---|---|---|---|---|---|
| 49 | `e75cfbb` | 10301 | 435,669 | 16 | 17 to 96 | **Broken**: 24 `handle`, 2 `conflict`, 2 `sync` |
| 50, `--managed` | `84a86ec` | 10302 | 342,657 | 17 | 50 to 68 | **Broken**: 3 `diff`, and 1 each of `conflict`, `partial`, `time`, `sync` and `answer` |
| 51, `--real --stock-limits` | A little before `d322921` | 10303 | 263,984 | 13 | 50 to 107 | **Broken**: 1,131 `answer`, 5 `hang`, 1 `time` |
| 52 | `f0449c5` | 10304 | 278,897 | 12 | 25 to 153 | **Broken**: 6 `answer` |
| 53, `--real --stock-limits` | `a2c665d` | 10305 | 357,877 | 13 | 25 to 100 | **Broken**: 2 `state`, 1 `conflict` |
| 54 | `0eeafec` | 10306 | 408,179 | 16 | 19 to 91 | **Broken**: 3 `answer`, 1 `state` |
| 55, `--managed` | `49e4d15` | 10307 | 306,805 | 15 | 56 to 109 | **Broken**: 1 `hang` |
| 56 | `5f0c1a4` | 10308 | 247,026 | 10 | 45 to 284 | **Broken**: 47 `time`, 21 `hang`, 3 `answer` |
| 57 | `5637675` | 10309 | 488,641 | 16 | 37 to 87 | **Broken**: 1 `handle` |

### The product

| Run | Check | What happened | Outcome |
|---|---|---|---|
| 48 | `time` | [Two row hosts waited for each other](bugs/two-row-hosts-waited-ten-seconds-for-each-other.md) | Fixed, with [a longer stall](bugs/a-second-migration-of-a-table-stopped-row-hosts-until-it-ended.md) that the trace led to |
| 45b | `answer` | [Work failed at once on a full server](bugs/work-failed-at-once-on-a-full-server.md) | Fixed. The write that got no answer had queued all its 8 s for a backend. The two `08006` were **not traced**, and runs 51 and 53 had none |
| 49 | `handle` | Writes to an open file after one had failed | Run 47's bug, fixed in `a2d5272` |
| 49 | `conflict` | In web 138 two renames of one file both landed, after a revert | `a3ff72b` traces renames from each key's own base |
| 50 | `time` | [An index waited for a long merge](bugs/an-index-behind-a-long-merge-stopped-a-row-host.md), and a rebase for that | Fixed. A change of columns stopped a host for up to 4 s in the same way, and was fixed later: `C-a-new-column-behind-a-long-merge-stops-a-whole-row-host` |
| 50 | `answer` | [A node lent a backend that had been ended](bugs/a-node-lent-backends-that-had-been-ended-during-a-partition.md) | Fixed |
| 51 | `answer`, `hang` | [Nobody got into a real database](bugs/a-busy-stock-server-let-nobody-into-a-real-database.md) | Fixed |
| 51 | `time` | A statement [queued 7.3 s](recovery-waits.md#the-paused-node-again) on a full server | Not seen in run 53. **No case** |
| 51, 52, 54, 56 | `answer` | SQLite called its database read-only. Each time two mounts had just created it at once, and the loser's inode number probably changed. | It repeats every time with two mounts, also in 0.6.0. The first guess, a regression, was wrong |
| 52 | `answer` | [Writes queued behind a request from a healed partition](bugs/writes-queued-behind-a-request-from-a-healed-partition.md) | Fixed |
| 55 | `hang` | A merge of main into a fork took 64 s. Staging such a merge took up to 15 s at that load, and four faults began 13 to 16 s apart. Run 45a's looks the same. | **Open**. Which of those faults made it start again was not shown |
| 56 | `time`, `hang`, `answer` | All but SQLite's began once the load had passed 150. Rebases and merges took up to 116 s, as in run 46. Most of the servers' slow statements were those by which writers wait for a rebase. After three takeovers of the mount process, file calls waited up to 66 s. | **Not traced** further. Tasks were waiting for a core three quarters of the time |
| 57 | `handle` | One of three `tine run --local` on a branch ended with "not acknowledged: no such file or directory", 3 s after a killed node was started again. No read was wrong. | **Not traced** |

### The judge

Every rule below was changed by the author of these fixes, after a run had failed it. Each has a planted record in `test_webs.py` that must still fail, and the webs of runs 44a to 54, bar 44e, were judged before and after.

| Run | Before | Now |
|---|---|---|
| 48 | Choices that kept an entry and rejected its directory could not break the tree's shape | They may |
| 50 | A choice over a rename had written the old name, so a later write there had to stop the revert | It must not, where both sides lacked that name |
| 50 | After a join with `--since`, the whole row had to conflict | With `--combine` it may land, unless the target has written it since. This allows more, as the manual's made base does |
| 50 | A diff could omit what the ancestor had left out by now | Only what it had left out when the branch took it |
| 53 | A column that a branch gave back could not land from its earlier child | It must. That a row does not is a bug which the judge still allows: `B-work-that-a-branch-gave-back-does-not-land-from-its-earlier-child` |
| 53 | A revert could never conflict over a column's place | On main it may, if the table's columns have changed since. This allows more, as the manual does |
| 54 | Ours over a rename removed the new name only in a merge | In a revert too |

The recorder changed twice. It makes one choice for all the conflicts at a path, since it recorded only the last, which is the likely cause of run 53's web 275.
It also says since when a reset HTTP connection had been idle, as it did for SQL: in run 54 one was reset five seconds after its vanished machine came back.

Run 49's web 140 is **not settled**. A revert with theirs at one key asked about two others, as halves of a possible change of key. The manual has that rule, and the judge does not, so it can report it again.
The `sync` breaches of runs 48 and 49 were the judge's (`ba45489`). Run 50's is gone too when judged with that change.

## Runs 58 to 60

These were run and traced by one who wrote none of the code or the judge (a model). The seeds were chosen beforehand, and each ran once, on the newest commit, beside other work on 32 cores.
Each is five minutes of all the work. No judge, limit or workload was changed for them. A run 61, with seed 10405, was planned, and there was no time for it.

| Run | Commit | Seed | Calls | Faults | Load | Verdict |
|---|---|---|---|---|---|---|
| 58 | `1b3d7ee` | 10401 | 405,098 | 16 | 24 to 53 | **Broken**: 1 `sync`, 1 `handle` |
| `make chaos` | `6ddb11e` | 8103 | 580,927 | 33 | 23 at the start, 18 at the end | No violation. None of 11,714 rollouts failed |
| 59, `--managed` | `6ddb11e` | 10402 | 372,185 | 13 | 33 to 79 | **Broken**: 1 `sync` |
| 60, `--real --stock-limits` | `c0fbcb6` | 10403 | 473,998 | 17 | 25 to 38 | **Broken**: 2 `time`, 1 `state` |
| `make chaos` | `c61d95e` | 10404 | 539,118 | 34 | 18 at the start, 7 at the end | No violation. None of 10,405 rollouts failed |

| Run | Check | What happened | Verdict |
|---|---|---|---|
| 58 | `sync` | Another client removed a file that the checkout had renamed. A sync raced a rebase, and was refused. Its commit never landed, but counted as sent, so the next sync put a file at that path with no conflict. | **The product.** Cut down to `A-a-sync-that-is-refused-during-a-rebase-lets-the-next-bring-back-a-removed-file` |
| 59 | `sync` | A sync removed a file, and another client made a new one there. The branch was reset to before both, synced, and reset to after both. The next sync was refused, and `--overwrite` removed the new file. | **The product.** Cut down to `A-after-two-resets-a-sync-repeats-a-removal-over-anothers-new-file`, which 0.6.0 passes |
| 60 | `time`, twice | One mount's write waited 4.4 s after `adrift:node`, and 4.6 s after `vanish:node`, against 3 s. The other doors answered within 2.4 s, and no node logged either write as slow. | **Open**, with no case. The recorder was also killing the mount process, as told below |
| 58 | `handle` | During a node's fault, a relocation answered that it was decided but not yet carried out. The branch then moved, which ended a session that had a temporary table, as P117 allows. | The judge: `judge_handle` excuses that only after a relocation that reported success |
| 60 | `state` | In web 440, theirs at a renamed file's old path kept its new name out too, as the manual says. Two branches had earlier chosen opposite ways at that file, so it had two bases. | The judge, from the record and not replayed: `shared_value` picks the base against which the source had also edited the file |

Each case failed three times of three, and passed without its trigger. Both [were then fixed](bugs/a-sync-mistook-whose-removal-it-was.md), and pass. No run here has that fix. The judge can report its two again.

The first guess at the mount's waits was `suspectAfter` and `probeTimeout`, which add up to 4.5 s. But the mount process's log shows two takeovers during the first wait, and three during the second.
`huntedProgram` is meant to give the ladders a mount process of their own to kill. It is a symbolic link, which `os.Executable` resolves, so they kill the shared one: 114 times in run 60, mostly with 40 to 55 mounts. The logs of runs 43, 47, 48 and 57 look alike.
So those waits followed more than the one fault that the bound is for, and each heir probably had to find the dead door again. The second ended 1.1 s after its last takeover, which is how long that takes.
The first ended 2.6 s after, which is not explained. `retry.Judge` checks each other door only once, which may be part of it. Neither wait was repeated, so the product is not cleared.

The three runs had 8, 25 and 2 attempts that timed out with no fault, which the judge only counts. They were not traced. The mount process's logs of runs 58 and 59 were deleted by mistake, unread.

## Runs 61 to 70

Each is five minutes of all the work, run once on the newest commit, beside other work on 32 cores. The seeds and modes were fixed beforehand. One who wrote the fixes between them (a model) traced them.
The verdicts are by the judge that each ran with. From run 61 on the ladders kill a mount process of their own. That and the judge's changes are [listed](changed-checks-of-0.6.1.md#changes-from-run-61-on).

| Run | Commit | Seed | Faults | Load | Verdict |
|---|---|---|---|---|---|
| 61 | `367fc81` | 10501 | 12 | 78 to 112 | **Broken**: 1 `time`, 1 `answer` |
| 62, `--managed` | `33155b7` | 10502 | 9 | 65 to 89 | Held |
| 63, `--real --stock-limits` | `975d5b3` | 10503 | 12 | 51 to 69 | **Broken**: 1 `handle` |
| 64 | `975d5b3` | 10504 | 15 | 40 to 69 | **Broken**: 1 `diff` |
| 65, `--managed` | `975d5b3` | 10505 | 10 | 42 to 81 | **Broken**: 1 `diff` |
| 66, `--real --stock-limits` | `896b185` | 10506 | 14 | 29 to 46 | Held |
| 67 | `177c922` | 10507 | 15 | 25 to 35 | **Broken**: 1 `time` |
| 68, `--managed` | `021dab0` | 10508 | 11 | 32 to 132 | **Broken**: 1 `time` |
| 69, `--real --stock-limits` | `b3ceb10` | 10509 | 10 | 96 to 178 | **Broken**: 73 `time`, 9 `hang`, 2 `answer`, 1 `rollouts` |
| 70 | `b3ceb10` | 10510 | 14 | 33 to 72 | Held |

| Run | Check | What happened | Verdict |
|---|---|---|---|
| 61 | `time` | [A relocation held writers while a host caught up](bugs/a-relocation-held-writers-while-a-host-caught-up.md) | **The product.** Fixed for inherited databases |
| 61 | `answer` | A listing in `limits` got the 503 of a reset. That work resets its branch, and did not record when | The judge. Changed |
| 63 | `handle` | 0.7 s after a mute node was healed, nine backends of a row host were ended at once, and another node's idle session got `57P01` | **The product**, by reading: [it took a sound peer for failed](bugs/a-node-that-came-back-ended-a-sound-nodes-sessions.md). Fixed, and not repeated |
| 64, 65 | `diff` | A fork's diff omitted a change that the ancestor had left out before the fork's parent took it | The judge allowed that only of the parent. Changed, and both records then hold |
| 67 | `time` | After `mute:node`, a fork waited 3.2 s and an S3 write 3.3 s, both on main | **Open.** One group had a new leader only after 2.7 s, where two others took 1.4 and 1.9 s. Why was not traced |
| 68 | `time` | A transaction under an advisory lock got no answer in 8 s, with no fault | **Open.** Its branch's rebase, for which writers wait, began 2.3 s in and took 7.1 s, at a load of about 130. Not traced further |
| 69 | All | Writes timed out, merges and rebases took over a minute, a fork got a 503, and SQLite an I/O error. No wrong value | **Not traced.** The load is the likely cause, as in runs 46 and 56 |

Run 60's waits [were repeated](recovery-waits.md#a-mounts-44-and-46-s), and fixed. A replay of its web 440 showed [a bug of the product](bugs/a-rename-of-a-file-with-two-bases-was-not-traced.md) beside the judge's.

## Runs 71 to 73

One who wrote none of the code or the judge (a model) ran each once, for twelve minutes, on the newest commit and a seed that was chosen beforehand. Other work shared the 32 cores, and run 70 overlapped the first three minutes of 71.
There was no time to replay a breach, or to cut one down to a case.

| Run | Commit | Seed | Calls | Faults | Load | Verdict |
|---|---|---|---|---|---|---|
| 71 | `b28266b` | 10601 | 954,101 | 36 | 24 to 63 | **Broken**: 1 `join`, 2 `diff`, 1 `hang` |
| 72, `--managed` | `a3c7c61` | 10602 | 863,235 | 23 | 11 to 101 | **Broken**: 1 `conflict`, 1 `time` |
| 73, `--real --stock-limits` | `b923393` | 10603 | 777,833 | 31 | 8 to 107 | **Broken**: 4 `conflict`, 1 `diff`, 1 `handle`, 1 `hang` |
| `make chaos` | `2fb53c1` | 8103 | 533,334 | 33 | 5 to 15 | No violation |
| `make chaos` | `2fb53c1` | 10604 | 512,977 | 38 | 4 to 25 | No violation |

| Run | Check | What happened | Verdict |
|---|---|---|---|
| 71 | `join` | In web 77 two branches each inserted one key. After opposite choices and a revert, `--combine` would not join the two rows | Probably the judge: they are different rows |
| 71 | `diff`, twice | Web 367 listed the deletion of a row without a key that neither side had. Web 20 of `parts` omitted a deletion, under the judge from before `bb9af41` | **Open.** A short history like web 367's did not repeat it on one server |
| 71 | `hang` | A merge of main into a fork took 68 s. It met a row host's outage of 21 s, a pause of two nodes for 14 s, and a third fault | **Open** |
| 72 | `conflict` | In web 92 a revert had theirs at one name of a renamed directory, and ours at the other. It was refused there with "ours lands it alone" | **Open.** The manual has that further conflict, but ours had been chosen at that path |
| 72 | `time` | After `freeze:node` a control call waited 3.1 s, at a load of 96 | **Not traced** |
| 73 | `conflict` | In web 251 a merge landed, though by the judge both sides had changed row `r6` | Read afterwards by an author of the fixes: the target's only change was a revert of this source's earlier merge, so no direct write was lost. Whether it should have conflicted is **open** |
| 73 | `conflict`, three times | Web 78 twice had a row's "base in doubt", and web 465 a conflict at a file. By the judge the target had changed neither | **Not traced** |
| 73 | `diff` | Web 887 omitted an added row without a key | **Not traced** |
| 73 | `handle` | A login to a real database got `53300`, "remaining connection slots are reserved" | Probably the judge: `lacks_a_connection` allows that refusal in two other wordings |
| 73 | `hang` | A merge took 84 s | **Not traced** |

The three runs had 10, 249 and 27 attempts that timed out with no fault, which the judge only counts. They were not traced.

## What became of those 13

Their records were not kept. "The same shape" means that a shrunk history of [test/weave](../test/weave/testdata/disputed.jsonl) has the same steps and complaint, and not that the web was replayed.

| Run | Breach | Whose | What ended it |
|---|---|---|---|
| 71 | `join`, web 77 | The judge's | Each side had inserted its own row, which the manual never joins. `must_join` now knows |
| 71, 73 | `diff`, webs 367 and 887 | The product's, by the same shape | A diff of a table without a key now [compares the two states](bugs/a-diff-listed-a-row-that-neither-side-had.md) |
| 71 | `diff`, web 20 of `parts` | **Not replayable** | Perhaps the same |
| 71, 73 | `hang`, twice | The product's, by the like at seed 60211 | [Merges from main](merges-from-main.md) take about half as long, and a fault of another node no longer starts them again |
| 72 | `conflict`, web 92 | **Not replayable** | Nothing known. It was a refusal, and changed nothing. `test/weave` has no renames |
| 72 | `time` | **Not replayable** | Nothing. It was 0.1 s late, at a load of 96 |
| 73 | `conflict`, web 251 | The product's rule, by the same shape | That revert gave work back, and is now [refused](reverts-in-branches.md) |
| 73 | `conflict`, web 78 twice, and web 465 | **Not replayable** | Each false conflict that `test/weave` has found needed a revert that is now refused |
| 73 | `handle` | The judge's | PostgreSQL has a third wording for a full server |

## Checks that changed for 0.7.0

A model changed these, after the runs above had failed them or the manual had changed. No limit, timing, seed or workload changed with them.

| Check | Change | What shows that it still catches |
|---|---|---|
| `episodes.py`, reverts | It no longer models work that is given back, which is where twelve of 24 disputed histories had it wrong. It demands a refusal just where the manual has one | `test_a_branch_reverts_only_its_descendants_work`; `siblings_work_is_reverted` and `refusal_gives_no_reason` in `corrupt.py` |
| `episodes.py`, diffs | A diff against an ancestor has one right base, where work that was given back allowed several | Stricter |
| `pasts.py`, `must_join` | Two rows that were inserted apart need not be joined | `test_two_inserted_rows_need_no_join_whatever_was_chosen`: the same steps on one row still break `join` |
| `faults.py`, `lacks_a_connection` | "remaining connection slots are reserved" counts as the other two wordings do | `test_only_a_login_to_a_real_database_is_turned_away_at_once`: only at a login, to a real database, with stock limits |
| `test_webs.py` | Its source is now a child of its target, so that its reverts are allowed. Three tests of giving back are retired | |
| `corrupt.py` | Four planted webs of giving back now plant the opposite, a revert that fails to travel. One corruption of giving back is retired | `test_planted_webs` |
| `checkouts.py` and `checkouts.go` | After a move a sync must be refused until it is forced, and the recorder forces some | Read by a model that did not write it: stricter. It lost one allowance, and gained five refusals, each with a planted record |

The SQLite counters needed no change. Their rebases leave the database alone, so their connections must still go on. No work of `run` resets a branch under SQLite.

`test/weave` first disagreed with the product over a child that was forked before its parent's rebase. The product does not count that as a descendant, and refuses the revert. The judge follows it.

## Attempts that time out with no fault

Run 74 had 89, and each of their calls ended within 21 s.

| How many | Were | Why |
|---|---|---|
| 59 | Merges, reverts and diffs, at the client's 6 s | Mostly [merges that brought main's rows](merges-from-main.md). Their repeats followed them to the end |
| 13 | Queries that a node may answer itself, at 1.5 s | Over half were at the start. Their client allows silence |
| 5 | Statements in the run's first seconds, at 8 s | Probably a host that was making every client's new tables at once. The probes' first statements waited too |
| 12 | Later statements and logins of new forks, at 8 s | Three began while a host waited 10 s to drop an index behind such a merge. The rest were **not traced** |

None was a hang, but the last are real stalls, which the judge does not bound below a minute.

## Runs 74 to 77

A model ran these, and wrote the fixes between them. Each ran once, confined to eight cores, which builds and other tests shared. So they say nothing of the bounds on time. **None had a wrong value.**

| Run | Commit | Work | Calls | Faults | Load | Verdict |
|---|---|---|---|---|---|---|
| 74 | `9234dfe7`, logging slow merges | All, for 2.5 minutes | 105,348 | None | Not noted | **Broken**: 1 `once` and 1 `answer`, both for [a dry run that altered nothing](merges-from-main.md#a-dry-run-that-altered-nothing). The product's, and fixed |
| 75 | The same | `webs`, `parts` and `base`, just before 74 | | None | About 35 | Stopped after two minutes, unjudged. It was for a profile |
| 76, seed 60211 | A little before `bd67b310` | All, for 8 minutes | 207,972 | 14 | 76 to 110 | **Void**: the disk filled, and four recorders died. Besides that, 3 `time` and 1 `answer` |
| 77, seed 70101 | `bd67b310` | All, for 11 minutes | 283,848 | 15 | 109 to 253 | **Broken**: 88 `time`, 32 `hang`, 4 `answer`, 1 `rollouts` |

In run 77 three more test suites were started on the same eight cores after about 390 s, and every missed `time` came after that. Most of its breaches were **not traced**.
One `hang` began earlier. A dry run from main staged for 27 s, lost its row host's primary, and took 64 s in all. So a merge of this size on starved cores can still miss the minute.

In runs 76 and 77, four forks in `moves` got a 503 after 10 s or more with no fault. The one that was looked at had met a reset that took 10 s. That is **open**.

## Runs 78 and 79

Each is twelve minutes of all the work, run once, on a seed that was chosen beforehand. Nothing else ran on the 32 cores, bar the first 100 s of each, which a few tests overlapped. The model that ran them had written some of the code.

| Run | Commit | Seed | Calls | Faults | Verdict |
|---|---|---|---|---|---|
| 78 | `669c87d2` | 70111 | 899,200 | 34 | **Broken**: 42 `answer` |
| 79 | `fa6ca83d` | 70112 | 1,018,856 | 36 | **Broken**: 2 `sync`, 2 `answer`, 1 `time` |

| Run | Check | What happened | Verdict |
|---|---|---|---|
| 78 | `answer` | SQLite in two default mounts got "disk I/O error" at rebases and relocations that had not changed its database | **The product.** [Fixed](replacing-databases-in-default-mounts.md), and run 79 had none |
| 79 | `sync`, twice | A plain sync was refused, and one with `--overwrite` then succeeded. It left one path as the directory had it, empty once and absent once, where the judge wanted the branch's file kept | **The product**, by its symptoms: the record was lost. [Fixed](bugs/a-forced-sync-replaced-a-file-that-the-checkout-had-not-changed.md) |
| 79 | `answer`, twice | At 48.6 s, with no fault, two logins were told within milliseconds that `hosta` does not answer | **Not traced** |
| 79 | `time` | After `ambush:node`, a control call waited 3.1 s, against 3 s | **Not traced** |

No merge took a minute in either. They had 31 and 20 attempts that timed out with no fault.

## Runs 80 and 81

These are the first with [the tail](the-tail.md), and with the witness in shards. Each seed was chosen beforehand and run once, by a model that had written none of either.

| Run | Commit | Seed | Minutes | Calls | Faults | Load | Verdict |
|---|---|---|---|---|---|---|---|
| 80 | `ada78637` | 70121 | 5 | 296,889 | 15 | 63 to 122, mostly other work | **Broken**: 1 `time` |
| 81 | `97f37797` | 70122 | 8 | 690,311 | 24 | 22 to 38. For three minutes, tests ran on three of the cores | Held |

In run 80 a `PUT` had no answer for 6 s, with no fault. An insert into the same branch waited for a lock meanwhile, so a slow merge or move is likely. It was **not traced**.
The runs had 11 and 57 attempts that timed out with no fault and were repeated. That is more for each minute than runs 78 and 79 had, and was not looked into.

`make chaos` then ran once on the quiet machine, at `ca4fa14b` with seed 70123, and found no violation in 561,311 operations and 39 faults. Release 0.6.1 had passed it twice, at `2fb53c1`, with seeds 8103 and 10604.

## Run 82

Five minutes with `--shared-machines`, seed 70131, at "Have the promise check fork, move and reset real databases under their sessions", at a load of 60 to 95 on 32 cores. It failed, with no wrong value.

| Breach | Cause |
|---|---|
| Two merges "refused with no report" | Forks of an unchanged parent had begun to share a cut, so a later snapshot passed for one in its sibling's past. That is now judged by which was taken first. |
| A fork failed as `unsupported`, twice reported | A fault closed the connection on which a real database was being shipped, and that was taken for a lasting refusal. |
| A lodger kept one branch for 180 s, and two branches' rows stayed on the other host | The branch had a real database, and the sweep did not yet move those. The rows were of ids that moved branches had had, which the census did not know. |
| Two handles changed their host | The judge did not know that sharing a loss moves branches. |
| A live branch was called discarded | The judge looked for the old words of that message, which it allows only during a move. |
| A rebase waited 63 s; the control door was shut for 3.2 s at a load of 91 | **Not traced.** |

The control door's 3.2 s was later [traced](recovery-waits.md#the-third-second). The rebase was one of three that ended within 6 s of each other, while both hosts ran on one machine and one was copying a table again. That they waited for that copy is not shown.

## Runs 83 to 85

All are of `e6045349`, each on a seed that was chosen beforehand. None had a wrong value or a loss.

| Run | Flags | Seed | Minutes | Load on 32 cores | Verdict |
|---|---|---|---|---|---|
| 83 | | 70132 | 8 | 13 to 48, all its own | **Broken**: 2 `answer`, 1 `hang`, 1 `time` |
| 84 | `--managed` | 70141 | 6 | 6 to 91, mostly other work | **Broken**: 1 `answer`, 3 `hang`, 1 `rollouts` |
| 85 | `--real --stock-limits` | 70142 | 6 | 82 to 161, mostly other work | **Broken**: 2 `hang`, 1 `rollouts`, 3 `time` |

| Run | What happened | Verdict |
|---|---|---|
| All | A fork's `CREATE UNIQUE INDEX` waited 62 to 156 s, six times, and twice its client gave up | **The product.** [Fixed](bugs/a-forks-index-took-minutes-to-build.md) |
| 83 | Two merges were told that a well host does not answer, 4 s after a node's partition had healed | **The product.** [Fixed](bugs/a-probe-from-a-healed-partition-took-a-host-for-down.md) |
| 83 | After `freeze:node`, main's control and S3 calls waited 3.4 and 3.2 s | **The product**: [a split vote](recovery-waits.md#the-third-second). Fixed |
| 84 | A login to a real database was told that a password was wrong, across a host's failover | **The product.** [Fixed](bugs/a-failover-made-a-login-seem-to-have-a-wrong-password.md) |
| 85 | After `no-database:node`, a fork's statement queued 7.9 s for a backend | **The product.** [Fixed](bugs/a-node-that-had-lost-the-database-kept-a-server-full.md) |
| 85 | With no fault, two clients of a real database had no answer for 8 s | Their branch was relocated for 7.1 s and then reset for 6.6 s, at a load of 140. **Not mended**, and it is not shown which step held them |

After those fixes, at `7f0435bec`, four minutes of `--work large,base --faults ambush:node,freeze:node,no-database:node,deaf:node` held, with seed 70151, on four cores of a busy machine.
It built 18 indexes, and no fill took long enough to be logged. The longest wait after its twelve faults was 2.9 s, of which 2.5 s were the relay's.

## Run 86

Twelve minutes of all the work at `1b6a06ed`, with seed 70143, on an otherwise idle machine. It met 35 faults. No call hung and no door was late: the longest wait after one node's fault was 2.8 s. It was **broken** twice.

| Check | What happened | Verdict |
|---|---|---|
| `conflict` | `--combine` joined two different rows that had one key. Here no value was lost, but a shorter history gave a wrong row | **The product.** [Fixed](bugs/combine-gave-a-deleted-rows-edit-to-the-row-that-a-choice-preferred.md) |
| `answer` | A login to a branch's other database was refused, since its local mount had not sent its changes | **The product.** [Fixed](bugs/a-database-waited-for-a-dead-mount.md) |

## Run 87

Twelve minutes with `--managed` at `1b6a06ed`, with seed 70145, at a load of 57 to 130 that was mostly other work. It met 26 faults, and had no wrong value. It was **broken**: 3 `time`, 2 `answer`, 2 `hang`.

| What happened | Verdict |
|---|---|
| A login was refused for a local mount's sake | Run 86's, whose fix it lacked |
| With no fault, two clients of a real database had no answer for 8 s | **The product, and not mended.** Their branch was being relocated, for 9.4 s, and the next clients were answered within 0.7 s of its end. So it was no deadlock. A relocation seals the database and then copies it, and its sessions seem to wait from there on. Run 85's were beside a relocation too. The median of such relocations was 6.7 s here, and 2.6 s in run 86. |
| With no fault, a fork of that branch got a 503 after 10 s, which named its shard | **Not traced.** A reset, a relocation and two merges of the branch overlapped it. The log has no change of leader then. |
| Two merges from main into forks took 90 and 61 s | **Not mended.** The first spanned four faults, one of them `kill:all`, and the second a host's outage of 24 s and another's failover. Attempts at such merges took 10 to 37 s to stage. Why they were that slow was not traced. |
| After `mute:node`, a statement waited 3.1 s | **Not traced.** The groups had new leaders after 1.5 s. |

## Run 88

Twelve minutes of all the work at `d5cd1092`, with seed 70146. One compile and two idle test clusters shared the machine for three minutes. It met 35 faults, and had no wrong value and no late door: the longest wait after one node's fault was 2.7 s.
Neither of run 86's breaches came again. It was **broken**: 3 `hang`, 1 `time`.

| What happened | Verdict |
|---|---|
| A client never returned. It had panicked, since its fork had no SQL door | **The product.** [Fixed](bugs/a-fork-came-with-no-doors.md) |
| With no fault, a login to a real database had no answer for 8 s | **The product, and not mended.** As in run 87, its branch was being relocated, for 9.0 s. So this needs no other load. |
| Two merges from main into forks took 81 and 77 s | **The product, and not mended.** They spanned three faults of nodes, 15 and 18 s apart. Each fault of its coordinator starts such a merge again, and by the last minutes an attempt took 13 to 33 s to stage. |

Staging slowed as the run went on: the nodes logged 2 to 6 slow ones a minute until the tenth minute, and 22 in the eleventh. Run 86 had at most 9, and 1 in each of its last two minutes. Why is **not traced**.
Four ended within 15 ms of each other on one node, so they were waiting for something in common. The workload `reverts` is new since run 86, and keeps more history, which is the first thing to rule out.

## Run 89

Twelve minutes with `--real --stock-limits` at `cc5aeaef`, with seed 70147. Some tests ran on four cores beside its first five minutes. It met 33 faults. It had no wrong value, no hang and no failed rollout, and write-back left the real stores as main was. It was **broken**: 10 `answer`, 1 `handle`, 1 `time`.

| What happened | Verdict |
|---|---|
| With no fault, forks and a relocation were told to try again, since a row host had no connection for the copy of a real database. One login got `53300` too. The judge prints six of the ten `answer`s, and the other four were not read | **The product, and not mended.** A copy logs in by itself, and seems not to make room among the doors' pooled backends, which fill a server of 100 connections. |
| After `partition:node`, a statement waited 3.7 s | **Not traced.** Earlier runs had such waits on a server with no connection to spare. |

## Run 90

Four minutes at `1cfe492e`, with seed 80001, **beside a whole CI run, at a load of 100 to 165**. It met four faults. It had no loss and no wrong value. It was **broken**: 45 `time`, 2 `answer`, 4 `hang` and 1 `crash`.

| What happened | Verdict |
|---|---|
| With no fault, two mounts' calls got no answer in 8 s, and two forks got a 503 after 10 s. Their branches were being merged, reset, rebased and moved, which took up to 26 s each | **Not traced.** The load would explain it, and a quiet run did not have it. |
| A rebase waited 77 s, two forks 78 and 111 s, and a host's evacuation 92 s, each across a fault | **Not traced.** All ended. |
| A row host's stand-in exited with status 0 | Probably a stop signal from outside. The other run's processes were being ended then, by ids that were minutes old. |

## Run 91

Three minutes at `4a3340e5`, with the same seed, on a quiet machine. It began with the same four faults, and met nine in about 253,000 calls. **All promises held.**
The longest wait after one node's fault was 2.3 s, and with no fault 3.6 s. So run 90's waits were probably its load's. This run is too short to say anything of those of run 88, which grew after ten minutes.

## Run 92

Three minutes at `04d262c4`, with seed 80002, on a quiet machine. It met nine faults. **All promises held.** The longest wait after one node's fault was 2.3 s, and with no fault 3.4 s.
Two attempts timed out with no fault, and five of 65 rollouts with stock clients failed, on a closed connection or on too few stand-ins. The judge allows both, and neither was traced.
