# A fork of 0.2.0 shows main's restart of a sequence

**Showed.** The fork has keys up to 50, and its `last_value` is 1. Its next insert fails on a duplicate key. 0.2.0 itself showed the same value.

**Found by.** The work on [forks of 0.3.0](a-fork-of-0-3-0-took-mains-restart-of-a-sequence.md) (a model's).

**Cause.** No cut of that release noted where sequences stood.

**Tried, and taken out.** Such a fork showed the furthest key in the column that owns the sequence. Three tables were made under 0.2.0:

| Before the fork | Main then | Right | Shown now | With the change |
|---|---|---|---|---|
| 50 keys drawn | `TRUNCATE … RESTART IDENTITY` | 50 | 1 | 50 |
| Keys 1 to 50 given by hand | The same | 1 | 1 | 50 |
| 50 drawn, and 2147483647 by hand | Nothing | 50 | 50 | 2147483647 |

It mends one answer and spoils two, and the last would export a sequence that is used up. The first two tables have the same rows, and their sequences the same state and options, so no rule on those gets both right.

**Fix.** Such a fork, and its descendants, refuse to show or export the position of one of main's sequences until they have set it or drawn from it. That is how a fork treats a sequence that was locked at its cut.

**Test.** `operating/B-a-fork-of-0-2-0-shows-mains-restart-of-a-sequence`, which expected 50 and now expects the refusal.

**Cost.** `setval` on main leaves no trace, so every such branch is refused, whether or not main has restarted anything.
