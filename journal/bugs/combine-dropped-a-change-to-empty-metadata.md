# `--combine` dropped a change to empty metadata, and refused changes to different tags

**How it showed.** A fork added one piece of metadata with an empty value and removed another, while main edited the object. The merge landed without either change. Changes to two different tags were a conflict.

**Found by.** The tester of clients.

**Cause.** The join compared values alone, so an empty one was the same as none. All tags are stored as one value.

**Fix.** It compares presence too, and joins the tags one by one under the same rule. More than ten in all are a conflict.

**Test.** `B-combine-drops-a-change-to-metadata-whose-value-is-empty` and `D-combine-refuses-changes-to-different-tags-of-an-object`, in `test/bugs/merges`.

**Cost.** None.

**Tried afterwards.** A tester compared 120 random merges with a model, with empty values, removals and tags that need escaping. All 102 joins and 18 refusals were right.
