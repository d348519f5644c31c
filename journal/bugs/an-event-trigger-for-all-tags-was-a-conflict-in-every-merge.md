# An event trigger for all tags was a conflict in every merge

**Showed.** A main with PostgREST's trigger needed a choice for any DDL, and the service never heard of it.

**Found by.** An independent test (a model's).

**Cause.** [An earlier fix](a-merge-passed-mains-event-triggers.md) made each trigger that a merge silences a conflict.

**Fix.** The merge [fires such triggers](../rights-as-state.md#owners-and-event-triggers).

**Test.** `test/bugs/rights/D-an-event-trigger-for-every-command-is-a-conflict-in-each-merge`.

**Cost.** Such a merge is not prepared, so it is withdrawn if its node dies at the verdict. One whose DDL fails is tried twice. Each merge of DDL makes one more query.
