# A log outlives the release that wrote it

## The problem

A node's state has no log of its own: after a kill it applies its Raft log again, from the last flush. A node that was behind gets old entries from the others.
So after an upgrade, new code applies old commands. Any fix to what the manifest accepts or records [changed their outcomes](bugs/an-upgrade-applies-an-old-log-by-new-rules.md), which had been acknowledged.
The tests of upgrades missed it, since their archives are of clusters that were stopped cleanly.

## Options

| Option | Verdict |
|---|---|
| Refuse to start on such a log | Not built. It is safe, but what a release stored would no longer open, and a node that is behind cannot know it. |
| Send every node one copy's state after an upgrade | Not built. The copies would agree, on a state that may be wrong. |
| A field in a command for each new rule | It was the habit. One changed rule had its field, and nine had none. |
| **Each command carries its format, and old ones keep the old rules** | Chosen. |

## What holds it

Reading finds only the changes that one thinks of. So 0.6.0's nodes were made to record their commands during its own tests of branching and row hosts: over 13,000.
`TestAnEarlierReleasesLogAppliesAsItDidThen` applies them, and compares what each writes with what 0.6.0 wrote. With the new rules in force it fails within the first 40 commands of three of those logs.

To add a release's logs, have its `machine.Apply` save each command, and run that test in it with `-record`.

The shards' changes since 0.6.0 all depend on new fields of a command, so they need no such guard. Commands of 0.5.0 and earlier cannot be told from 0.6.0's, and get its rules, as they did in 0.6.0.
