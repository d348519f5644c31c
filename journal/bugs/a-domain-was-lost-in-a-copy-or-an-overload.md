# A domain was lost in a temporary copy, or for an overload

**Showed.** `CREATE TEMP TABLE … AS` took values that the domain forbids, and an extension's function was chosen by the base type.

**Found by.** Both were known issues.

**Cause.** A fork's column has the base type, and the binder knew the domains only of operators and of the user's functions.

**Fix.** It knows those of all functions. A column that is named directly, in such a copy or in a query's results, is cast back to its domain. Other such uses are refused.

**Test.** `sql/B-a-temporary-copy-of-a-column-loses-its-domain`, `sql/B-an-extensions-overload-for-a-domain-is-missed`, `copied_domains.sql`.

**Cost.** The cast checks the domain, so an old value that breaks a `NOT VALID` check fails it.
