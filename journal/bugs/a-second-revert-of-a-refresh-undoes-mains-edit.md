# A second revert of a refresh undid main's edit

**Showed.** A fork joined main's edit with its own, and landed. It reverted the refresh, reverted that, and reverted once more. Its next merge undid main's edit with no conflict.

**Found by.** The tester of the fixes to reverts, by reading and then with a script. `49fb307` has it too.

**Cause.** A revert's gap [named the versions](reverting-a-combined-refresh-that-has-landed-undoes-mains-edit.md) of only the merge that it undid, here the redo. Main held the first merge's.

**Fix.** A redo's receipt hands them on, so `Omission.Made` lists every merge of the chain.

**Test.** `TestRevertingWhatAMergeWroteItselfSparesMainsEdit`, "joined, and reverted twice".

**Cost.** A few bytes in a receipt for each redo.

**Tried afterwards.** Chains of four and five reverts held, for rows with a key and for objects. 489 random histories with 921 reverts, run on this build and on one from before these fixes, showed no new refusal.
