# Forks kept a domain's check that a cascade dropped

**Showed.** After `DROP FUNCTION … CASCADE` on main, new forks still had the check.

**Found by.** An independent test (a model's).

**Cause.** No holder was noted for a dropped constraint of a domain, so the domain was not described again.

**Fix.** The domain is its holder.

**Test.** `test/bugs/main/B-forks-keep-a-domains-check-that-a-cascade-dropped-on-main`.

**Cost.** None.
