# An index on a function of a trusted function of the row is refused

**Showed.** `CREATE INDEX ON person (tidy(f_unaccent(name)))` failed with "may call public.tidy(text) with constant arguments". `postgres` owned `f_unaccent`, an SQL function with a body of text, and another role owned `tidy`.

**Found by.** Whoever fixed [constant calls in a superuser's function](a-constant-call-in-a-superusers-function-runs-as-a-superuser.md), by reading. Whoever tried to break that fix confirmed it. For a second superuser it came with that fix, and for an ordinary role it is older.

**Cause.** The planner looks into a trusted function's body, which may ignore its argument. Tine cannot tell that from text, so `tine.folded_call` takes the result as possibly constant.

**Open.** No fix was tried. Closing the inner body would do, but only where the index would otherwise be refused, since a function that is not inlined matches other indexes. `ALTER FUNCTION f_unaccent SET search_path = public` does that by hand.

That was thought through again, and not done. `tine.close_bodies` leaves a mark that no dump or description carries. For an untrusted function that is harmless, since the judge counts on its being closed again.
A trusted one would be open after a restore or on a row host, where the index would then be refused, or a domain's check be planned unguarded. And any role that can make an index could change how a superuser's function is planned.

**Test.** `test/bugs/main/D-index-on-a-function-of-a-trusted-function-of-the-row-is-refused`, marked as open.
