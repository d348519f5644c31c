# A long listing showed half of a merge's edits

**How it showed.** Python's listing of 2,100 files had one size from before a merge, and another from after it. Go's `ReadDir` had the same fault.

**Found by.** An independent test of the connectors (a model's).

**Cause.** A listing began again only if the merge had changed a name.

**Fix.** After any merge between its pages, it is taken only if the next is the same.

**Test.** `test/bugs/assorted/B-pythons-listing-of-a-large-directory-shows-half-of-a-merge`.

**Cost.** A listing of several pages that meets a merge is made twice.
