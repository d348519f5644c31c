# Event triggers were matched only by the merge's own statements

**Showed.** One that forbade a drop or a rewrite was passed in six ways.

**Found by.** An independent test of [the new rules](../rights-as-state.md) (a model's).

**Cause.** A merge repeats some changes by other statements, or by none.

**Fix.** It also counts what is made again, tables that land whole, any `ALTER` that drops, and a view's own tag.

**Test.** `test/bugs/rights/A-a-merge-passes-an-event-trigger-that-forbids-its-drop-or-rewrite`.

**Cost.** A large `TRUNCATE` counts as a rewrite.
