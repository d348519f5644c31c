# The merge queue turned away winners that met a constraint trigger

**Seen.** The queue refused a winner whenever main had written what a constraint trigger reads, though a dry run would land it.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The trial is a branch, only main can run such a trigger again, and no choice settled that conflict.

**Fix.** Ours now lands the rows in a branch unchecked, and both clients' queues take it for their trials. The landing makes the check. So does any later merge of such a branch into main.

**Test.** The script (Python), and `TestAQueueLeavesConstraintTriggersToMain` (Go).

**Cost.** A second merge into the trial. A winner that breaks the trigger is refused only after its check has run.
