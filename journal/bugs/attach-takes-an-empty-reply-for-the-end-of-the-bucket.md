# An empty reply ended the listing of a bucket

**How it showed.** Main lacked the rest of the objects.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The SDK reads an empty or HTML body as a last page with no entries.

**Fix.** A 200 that is no listing is tried again, and a page that is cut short with no way on is an error.

**Test.** `test/bugs/operating/B-attach-takes-an-empty-reply-for-the-end-of-the-bucket`

**Cost.** Nothing.
