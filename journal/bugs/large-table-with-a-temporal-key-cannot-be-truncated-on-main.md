# A large table with a temporal key could not be truncated

**How it showed.** The statement failed on main.

**Cause.** The twin was given a unique GiST index.

**Fix.** That index is not unique, and any failure of the trade falls back to a copy.

**Test.** `test/bugs/main/D-large-table-with-a-temporal-key-cannot-be-truncated-on-main`

**Cost.** Nothing.
