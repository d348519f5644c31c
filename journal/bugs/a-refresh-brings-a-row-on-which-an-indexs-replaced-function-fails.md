# A refresh brings a row on which an index's replaced function fails

**Showed.** A fork replaced an indexed function, and main wrote a row on which the new one fails. The fork could not insert that row, but its refresh landed it.

**Found by.** Whoever fixed [the same for a new index](a-refresh-brings-an-index-of-your-function-that-fails-on-a-forks-row.md).

**Cause.** An index with one definition on both sides counts as computed by the source, and a merge between branches cannot run the user's functions.

**What failed.** A fix refused a merge into a branch that brought rows to such an index, if the source had another body for its function. A tester found it refusing refreshes after a mere rename, or a change to another overload.
It also refused an older fork's merge into a newer one once main had replaced the function, which is what the queue's trial does. The fix was undone: the bug loses nothing, and main does not take such a row.

**Test.** The script of this name in `test/bugs/merges`. `D-a-refresh-cannot-bring-rows-to-an-indexs-replaced-function` and `D-a-refresh-takes-an-indexs-untouched-function-for-replaced` show what the fix broke.

**Fix.** The merge computes it after all. Where an index or a check reaches a function whose definition differs between the two sides, the distinct values of the landing rows go to a scratch database
that has the target's schema (`land/replaced.go`). A failure is a conflict. A rename or another overload now costs only that trial, and refuses nothing. A check had the same fault, and has the same fix.
One that calls a function which is not immutable may read tables, which are empty there, so that merge is refused.
