# A branch on a row host could not draw from a later sequence

**How it showed.** A fork on a row host made a table with a serial key, was merged, and made another. An insert into that waited for 30 s or more, and failed with "no keys have come from main". If the fork's parent had made a sequence of the same name, it failed with "the sequence no longer exists on main".

**Found by.** The tester of the core, with a fuzzer of host removal.

**Cause.** A branch's sequences share a schema, its annex, but the flag that says that one has moved to main's server stood for the whole annex. And an annex of that name on main's server could pass to the parent, whose sequence was then taken for the child's.

**Fix.** Each sequence has its own flag, and a host converts the old ones when its functions are replaced. No new sequence joins an annex from which one has moved. Main's server knows a sequence by its OID, and gives it another name if its own is taken.

**Test.** `test/bugs/core/C-a-branch-on-a-row-host-cannot-draw-from-a-sequence-made-after-it-was-copied` and `test/bugs/core/D-a-parent-and-its-child-on-a-row-host-cannot-both-make-a-sequence-of-one-name`.

**Cost.** One more empty sequence on the host for each that moves, and a new annex after each move.

**Tried afterwards.** A tester reached the other name on main's server, which `test/bugs/core/D-a-childs-sequence-cannot-move-to-mains-server-if-its-parent-has-one-of-that-name` now covers. Draws, `currval`, `setval`, an export and merges held from three servers. So did an upgrade from the old flags, but for one state. If a branch on the same host had taken only the earlier of two sequences, the later one hung before the fix, and [still hung after the upgrade](a-sequence-that-hung-under-0-4-0-still-hung-after-the-upgrade.md).
