# An export loaded money as other amounts

**How it showed.** On a server with `lc_monetary=es_AR`, an exported 12.34 loaded as 1234.00.

**Found by.** The tester of the operator's tools.

**Cause.** Values are written under Tine's settings, and the script did not set them all.

**Fix.** It sets `lc_monetary`, `IntervalStyle`, `array_nulls` and `xmloption` too.

**Test.** `test/bugs/operating/B-an-export-loads-money-as-other-amounts`.

**Cost.** None.

**Tried afterwards.** A tester loaded intervals, arrays with nulls, XML, dates, money, their defaults and a materialized view under four sets of `IntervalStyle`, `DateStyle`, `TimeZone`, `array_nulls`, `xmloption` and the like, once without a superuser. Each copy matched the branch.
