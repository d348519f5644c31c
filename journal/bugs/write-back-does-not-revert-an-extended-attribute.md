# Write-back did not revert an extended attribute

**Showed.** A merge changed an attached file's attribute, and was reverted. The real file kept the merge's value, and a detach then lost main's.

**Found by.** The tester of the operator's tools.

**Cause.** Write-back leaves a path its attributes unless main's version says that they were changed through Tine. The version that a revert brings back does not say so.

**Fix.** The ledger notes that a path's attributes are Tine's own, and the next version then replaces them.

**Test.** `test/bugs/operating/B-write-back-does-not-revert-an-extended-attribute`

**What is left.** The ledger has no such note for a merge that an earlier release wrote back.

**Tried afterwards.** It held for a changed attribute, an added one and a mode. One that was then set outside Tine outlasted an edit.
