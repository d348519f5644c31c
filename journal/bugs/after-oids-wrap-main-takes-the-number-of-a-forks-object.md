# After OIDs wrapped, main took the number of a fork's object

**Showed.** A fork made a function, the counter wrapped, and one of main's new functions got the same number. A merge took the two for one, and with a choice of ours one replaced the other.

**Found by.** Whoever fixed [the reverse](after-oids-wrap-a-forks-new-object-replaces-one-of-mains.md), by reading.

**Cause.** A branch's objects are in none of main's catalogs, so PostgreSQL does not avoid their numbers.

**Fix.** A merge is refused, whatever is chosen, if each side has a new object of one OID, and they differ in kind or name (`land/numbers.go`). It names both, and either can be made again.

**Test.** The script of this name in `test/bugs/scale`.

**Cost.** That refusal.

**Not covered.** An object that a merge has made on main keeps the branch's number as its identity, and a later one of main's own [can be given that](after-oids-wrap-main-takes-the-number-of-a-merged-object.md). The odds for each new object are the number of merged ones in four billion.
