# After OIDs wrapped, a fork's new object took the identity of one of main's

**Showed as:** a merge that added one function removed one of main's.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause:** `tine.new_oid` avoids only `pg_class`, but its number identifies every kind of object.

**Fix:** `evolution.newOID` draws again while the branch's catalog or main's present descriptions have the number.

**Left:** main can be given a live branch's number if the counter wraps during that branch's life, which is [a bug of its own](after-oids-wrap-main-takes-the-number-of-a-forks-object.md).

**Test:** the script of this name in `test/bugs/scale`.

**Cost:** one index lookup for each new object.
