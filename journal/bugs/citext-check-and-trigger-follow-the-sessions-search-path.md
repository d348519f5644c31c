# A definition compared `citext` as `text` in a fork

**Showed as:** a session without the extension's schema on its path stored rows that broke a check and a unique index.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause:** those constructs have no place for an operator's schema, so a printed definition was bound again under another search path.

**Fix:** package `identity` writes them out with the operator that comes with the operands' type. `JOIN USING` and a row `IN` a query cannot be written out, so a view's copy is made with that schema on the path. Elsewhere they are refused unless the path has it.

**Left:** a `JOIN USING` that main bound while the extension was off its path is taken for the extension's.

**Test:** the script of this name in `test/bugs/sql`, and `test/sql/testdata/scripts/extension_operators.sql`.

**Cost:** an operand may be evaluated twice, so a volatile one is refused.
