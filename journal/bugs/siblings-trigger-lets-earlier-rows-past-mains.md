# A trigger that a sibling brings lets a fork's earlier rows past main's

**Seen.** A fork writes a row, and then takes a sibling's new trigger. The sibling lands, and then the fork does, with no conflict. The trigger never saw the row.

**Cause.** Main counts an ordinary trigger as having run if the source has it. The check on [bringing a trigger](refresh-lets-rows-past-a-new-trigger.md) covers only those that main has already.

**Not fixed.** Two ways were weighed, and neither built. A conflict for every trigger that a merge brings would turn away each winner of the merge queue that adds one behind a winner with rows.
A conflict on main would hit rows written after the trigger came too, since reclaim keeps no record of when a branch got it.

**Test.** `test/bugs/merges/B-siblings-trigger-lets-earlier-rows-past-mains`, which still fails. Main ends as it would have if the fork had landed first. Constraint triggers do run again.
