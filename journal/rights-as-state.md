# Landing rights

**The problem.** Migrations of rights landed with exit 0 and another result. A grant was text with names in it, one guessed role ran every statement, and nothing compared main's rights with those at the fork.
An independent test (a model's) showed nine ways to gain a right. [The manual](../docs/rights.md) has the rules now.

None of the rejected options below was built or timed. They were judged by reading the code.

## Finding a grant's object

| Option | Verdict |
|---|---|
| Store the numbers of columns, partitions and schemas in each record | A schema or partition that a fork makes gets another number on main, and an attached table's columns get others. Each needed a rule of its own. |
| Record renames and drops among the grants, and play them back | It misses main's renames. |
| **Keep every catalog's grants in that catalog's names** | One function takes them from one catalog to the next, after a statement and in a merge. A generation stores the records that changed. |

A record of each **birth** replaced the grants that were copied from a fork's default privileges. The merge gives the object what main's defaults say at that point of the replay, so PostgreSQL's own rule for a schema's and a database's defaults holds.

What failed: a partition that was made again was first told by comparing numbers at the landing. A rebase keeps the target's partition, so the twin test found the old grants back. The first merge now marks the birth.

## Knowing what main has changed

| Option | Verdict |
|---|---|
| Compare the catalog row's `xmin` with the fork's snapshot | Free, but any sibling's grant or `ALTER TABLE` would be a conflict. |
| Put rights in main's descriptions | Each `GRANT` would make a new generation, and with it new views. A rebase would lose the old state. |
| **Date each right's last change** | Bounded by the rights that objects have had. A record needs only the snapshot that its author saw, which survives a rebase. |

No event trigger says what a `GRANT` reached, so a cut of main compares the rights with their notes, behind the check that it already skips while no DDL has run. It notes them once and does not check again, so a stream of grants cannot starve it.

With 2,000 views, the first `tine fork` after a `CREATE TABLE` took 125 to 350 ms (median 209), against 93 to 146 (median 111) before. Later forks took 22 to 41 ms either way.
That is five tries of each, once, on four cores of a machine at a load of about 100.

## What is left out, and what is said in vain

A second round of independent tests (a model's) opened a table in eleven more ways, all through exclusions, `--winner-of`, siblings and reverts. They came to three rules, which `ddl/merge_rights.go` keeps.

| Rule | Options |
|---|---|
| An object never lands without its statements | A list on main of the statements that it has had would be exact, but earlier releases kept none, and branches need one too. So a merge offers all those on what the target lacks, or on a definition that it carries. |
| A statement never lands without those that overruled it | Refusing would need the same search. Repeating the later ones is harmless, since each is checked against main's changes again. |
| None overrules one that its author has not seen | Main dated only what had changed, so a revoke in vain left no trace. A merge now dates each right that it names. |

The first plan for reverts compared the dates with the merge's own snapshot. That fails, since the next cut dated the merge's change again. Never dating it twice would hide an engineer's later change from forks. So a merge's date says what it left, and stands only if the next cut finds that.

## Owners and event triggers

The owner of a new object cannot be known, since the fork has one role. The schema's tables are the evidence, and the merge asks where they point two ways.

Firing main's event triggers in a merge would need their nested DDL to pass the cell's guard, and a `NOTIFY` would stop `PREPARE TRANSACTION`. So they were first made a conflict. That cost a choice in each merge of DDL on a main that has a trigger for all tags, as any with PostgREST has.

| Option for those | Verdict |
|---|---|
| Pass a trigger whose text only notifies, and send that afterwards | It judges by words, and the payload is the trigger's to compute. Not built. |
| Let triggers alter what they like | Their DDL would have to be told from that of the source's code. Not built. |
| **Fire them, hold the transaction open, and ask as before if one fails** | Chosen. Supabase's trigger for row security catches its own errors, so the guard also sends a notice, which nothing can catch. |

## Not done

The diff does not say who will own a new object. Beyond PostgreSQL's warnings and the existing check for losses, a merge does not read back the rights that it has set.
