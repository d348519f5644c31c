# A user's schema named like Tine's was left out of dumps

**How it showed.** `pg_dump` exited 0 without `tine_scores`.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** `tine.is_own` went by a prefix.

**Fix.** It lists Tine's names exactly. A reserved name, or a table in one of Tine's schemas, is refused with 42939. Installing gives an earlier such schema back to dumps, decoding and publications (`TestASchemaThatAnEarlierReleaseTookForItsOwnIsTheUsers`).

**Test.** `test/bugs/main/A-users-schema-named-like-tines-is-left-out-of-mains-dump`

**Cost.** Forks lack such a schema until it is renamed.
