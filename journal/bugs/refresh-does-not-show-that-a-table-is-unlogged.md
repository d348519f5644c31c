# A refresh did not show main's SET UNLOGGED

**Seen.** After the refresh, the fork's `pg_class` still said that the table was logged.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** That is in no piece which a merge of schemas compares.

**Fix.** `withMainsTraits` takes it along.

**Test.** A case of `TestARefreshLeavesAForkWhole`.

**Cost.** None.
