# Branches that kept crossing their migrations lost their common schema

**Showed.** Three branches each made a table and took the other two's at the same time. In the sixth round a new table was a conflict: "no exact schema in common". After that, main's drop of a table that all had was missed.

**Found by.** The tester of the core, with a load of merges among four branches.

**Cause.** A base is described in at most 48 steps. With three tips, each round described the round before it twice, so the steps doubled.

**Fix.** `common` in `manifest` describes each memory once, and its parts are shared. `Instants` and `readCommon` visit each part once.

**Test.** `D-branches-that-keep-crossing-their-migrations-lose-their-common-schema` and `B-a-drop-is-missed-once-branches-have-crossed-their-migrations-many-times`, in `test/bugs/merges`.

**Cost.** Each step compares its memory with those before it. A base of one step pays nothing.

**Still open.** Each round of crossing takes a step, so the 49th in a row is still a conflict, which ours settles: `test/bugs/merges/D-branches-that-cross-their-migrations-fifty-times-lose-their-common-schema`. A higher bound only puts that off, and every merge joins all the rounds before it again. A cure would store the joined schema, which changes the format.

**Tried afterwards.** A tester had three or four branches make and drop tables and columns, and take random snapshots of each other, for seven rounds. In five such histories all 195 merges landed, with the schema that a model gave.
