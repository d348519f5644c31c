# A reverted refresh, passed through a sibling, deleted main's row without a key

**Showed.** A fork reverted a refresh that had brought main's new row. A sibling took the fork, and its merge deleted the row from main with no conflict.

**Found by.** The tester of the promises, with random webs of merges.

**Cause.** "undoes a gap" took every entry of the transaction that brought the row for what was undone. In the sibling one transaction had brought both the row and its removal, which sum to nothing.

**Fix.** Only entries whose own origins are in a gap count, with the cancellations beside them.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** None.

**Tried afterwards.** The script fails on the build from before the fix. In 71 random webs on row hosts, with tables without a key, 829 merges and 274 reverts landed, and none removed a row that neither side had removed.
