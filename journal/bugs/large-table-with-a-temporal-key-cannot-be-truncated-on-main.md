# A large table with a temporal key could not be truncated

**How it showed.** The statement failed on main.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The twin was given a unique GiST index.

**Fix.** That index is not unique, and any failure of the trade falls back to a copy.

**Test.** `test/bugs/main/D-large-table-with-a-temporal-key-cannot-be-truncated-on-main`

**Cost.** Nothing.
