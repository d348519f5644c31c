# A choice of theirs lost a moved row whose old key was used again

**Showed.** A fork changed a row's key to one that main then took, and inserted another row under the old key. With theirs, the new row replaced the first on main, and no further conflict said so.

**Found by.** Earlier testing of merges, whose notes name no role.

**Cause.** The mark of a change of key, `tine_moved`, was on the old key's deletion, and the insert replaced that version. What was left read as an update of the old key.

**Fix.** Each version keeps the marks of the one that it replaces, in a branch's writes and in merges into it, and a child's version hides none of its parent's. The key that a row takes is marked too (`tine_arrived`),
since a row that moves onto a deleted one's key also reads as an update. Main's history has no marks: there a key that one transaction vacates and fills is known by the row's other values.

**Test.** The script, five cases of `TestAChoiceTakesNoHalfOfAnUpdate`, and `TestAChoiceTakesNoHalfOfMainsMoveFromAKeyThatItUsesAgain`.

**Cost.** A write of a marked key takes the general form, since a direct write would drop the mark. A mark stays for the branch's life, and [at first counted for as long](a-change-of-key-that-has-landed-still-ties-its-rows.md).

**What failed.** The first try removed a template that `changesKeys` still named, and every merge into main hung.

**Tried afterwards.** The script fails on the build from before the fix. Updates, upserts and deletions of marked keys were right. The fix as first made had two false conflicts that the earlier build has not. After `SET n = n + 1` on main, theirs for one row made other rows conflicts, in a refresh and in a revert. And marks still tied two rows after their change of key had landed.
