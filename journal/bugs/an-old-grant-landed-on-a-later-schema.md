# An earlier release's grant landed on a later schema of the same name

**Showed.** So did one on a partition.

**Found by.** An independent test of [the new rules](../rights-as-state.md) (a model's).

**Cause.** The merge asked only if the name was gone.

**Fix.** It asks unless the name means what it did on main.

**Test.** `test/bugs/rights/A-an-earlier-releases-grant-lands-on-a-later-schema-or-partition-of-the-same-name`.

**Cost.** An old fork that grants on its own new schema needs a choice.
