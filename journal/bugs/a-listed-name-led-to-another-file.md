# A listed name led to another file

**How it showed.** Over plain HTTP, `R&D` from a listing read the file `R`, and a listing of names with `+` never ended.

**Found by.** An independent test of the connectors (a model's).

**Cause.** Names were encoded for a path, and are used in a query.

**Fix.** They are encoded so that they serve in either.

**Test.** `test/bugs/assorted/B-a-name-from-the-http-listing-leads-to-another-file`.

**Cost.** None.
