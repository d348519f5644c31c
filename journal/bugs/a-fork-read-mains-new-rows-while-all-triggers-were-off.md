# A fork read main's new rows while all triggers were off

**How it showed.** A superuser set `event_triggers = off`, disabled a table's triggers, and wrote. Earlier forks read the new rows until the audit came. They did so for good if the triggers were first turned on again, by hand or by Tine after any migration.

**Found by.** An independent test of the manual (a model's). Whoever fixed it found the lasting forms.

**Cause.** No code of Tine's runs for such a write, and only the audit looked at the triggers.

**Fix.** A fork's views [look as they are planned](../limits-of-the-stores.md#writes-with-all-triggers-off), and a change of a trigger has every plan made again. In doubt the look stays in the plan, so an old snapshot is neither refused nor trusted for later ones.
It is in the generated views, so Tine's own DDL does not meet it and no upgrade replaces a view. Each trigger's row notes its own `xmin`, which shows that it was ever off (`tine.stayed_on`).

**Test.** `sql/B-a-fork-reads-mains-new-rows-until-the-audit-if-all-triggers-are-off`, `sql/B-a-later-migration-hides-that-all-triggers-were-off`, `sql/B-a-fork-reads-a-write-that-was-made-while-tines-triggers-were-off-by-name`, `sql/B-a-fork-reads-mains-new-rows-if-tines-trigger-was-dropped`

**Cost.** One query for each table in each planning. A look in every run was not built, since every read would pay for it. So by reading, these still wait for the audit:
a transaction that had planned its query before the change, checks of keys, and merges. If the triggers were dropped, a migration that comes before the audit still hides that.
