# A child landed under a parent that only shared its key

**How it showed.** A winner's order for a prepared test user became Ann's. So did one whose parent both sides had inserted, once a choice had kept main's.

**Found by.** An independent test (a model's).

**Cause.** The check of references went by marks. It read the source's only for this merge's exclusions and choices, and a first insertion leaves none.

**Fix.** Where a child's parent does not land, and the two sides' values for it differ, their births decide. If the source has replaced the parents' table by one that does not land, each child is a conflict.

**Cost.** One query for each foreign key whose parents the source's lineage has written, if anything is left out or it has merged before. A second if any parents differ.

**Test.** `B-a-winners-child-of-a-prepared-row-lands-under-another-parent`, `B-a-choice-between-two-new-parents-gives-one-the-others-children`, `TestAChildDoesNotLandUnderAParentThatAnEarlierChoiceKept`, `TestWhatIsLeftOutIsADifferenceBetweenTheSides`.
