# The key of a locked row could aim at any advisory lock

**Showed as:** nothing. It was found by reading, as a relative of a fork's own advisory locks, and no row was constructed that hits a chosen key.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause:** a row's lock was its PostgreSQL hash XORed with a mask that the branch can compute. That hash is not meant to resist being run backwards.

**Fix:** `tine_run.row_key` passes both through SHA-256.

**Test:** the script of this name in `test/bugs/guards`, which shows that the keys no longer follow the hashes.

**Cost:** one SHA-256 for each row locked. Not measured.
