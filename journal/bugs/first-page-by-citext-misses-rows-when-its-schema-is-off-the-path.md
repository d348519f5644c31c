# A first page ordered by `citext` missed rows

**Showed as:** `ORDER BY name LIMIT 3` lost the fork's own rows when the extension's schema was off the search path.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause:** the other layers were bounded with a bare `<=`, which fell back to `text`'s, while `ORDER BY` used the type's order.

**Fix:** the bound names the operator that comes with the type. A type that the binder does not know takes the general form.

**Test:** the script of this name in `test/bugs/sql`.

**Cost:** none for known types.
