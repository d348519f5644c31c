# A rebase emptied a column that had landed and was then widened

**Showed.** A fork added a column, landed, widened it and was rebased. Every row then had a null there, which an update would have taken to main. A table without a key had a false conflict instead.

**Found by.** The false conflict by an independent check of clients' records (a model's), and the loss while its cause was traced.

**Cause.** The wider column reads older rows through the narrower one. That was the fork's own field, where the target has main's. Ours for a column that both sides had widened passed over the target's field likewise.

**Fix.** The chain is tied to the target's column (`storedAs`). After that, a merge into a branch checks that each column reads what the target has stored, and otherwise lands the table whole (`keepingValues`).

**Test.** `TestAColumnThatLandedAndWasRetypedKeepsItsValues`, `TestOursForAColumnThatBothWidenedKeepsTheTargetsValues`, and `D-a-rebase-conflicts-over-a-keyless-row-once-a-fork-widens-a-column-that-it-landed`.

**Cost.** None. A branch that an earlier release left so still shows nulls.
