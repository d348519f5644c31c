# A child got another parent once its date was a timestamp

**Showed.** One side gave a parent's key to a new row, and changed that key from `date` to `timestamp`. The other's new child landed under the new row.

**Found by.** Reading [an earlier fix](a-rewrite-hid-that-a-parent-was-another.md).

**Cause.** Keys of two generations are compared as text.

**Fix.** Midnight is left out of that text, as padding is.

**Test.** `merges/B-a-child-gets-another-parent-if-its-date-became-a-timestamp`.

**Cost.** None.
