# One fixture made every retyped parent another row

**How it showed.** A prepared branch added a user, and main retyped a column of that table and updated another user. A winner's order for that one was a conflict. No release had this.

**Found by.** An independent test (a model's).

**Cause.** [The fix for children](child-landed-under-a-parent-that-only-shared-its-key.md) took every differing row of a rewritten table for another, if any change to it was left out.

**Fix.** Only those whose keys have such a change count. All still do if the rewrite itself is left out.

**Cost.** One lookup for each of those keys.

**Test.** `D-a-winners-child-conflicts-once-main-has-retyped-a-column-of-its-parent`.
