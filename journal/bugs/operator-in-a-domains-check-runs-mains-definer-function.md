# A domain's check could use main's `SECURITY DEFINER` operator

**Showed as:** a fork could create a domain over an operator or cast that its queries are refused.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause:** `Pure` looked only for calls by name.

**Fix:** see [the quotes that hid a call](quotes-in-a-domains-check-let-a-fork-run-sql-as-superuser.md).

**Test:** the script of this name in `test/bugs/guards`.

**Cost:** such domains are refused.
