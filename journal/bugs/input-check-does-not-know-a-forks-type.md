# pg_input_is_valid does not know a fork's type

**How it showed.** `pg_input_is_valid('ok', 'mood')` failed with `42704` for an enum that the fork had made.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** The name went to the server as written, and a fork's types live under other names.

**Fix.** A constant name is translated as a cast's is. A first try in the rewriter's own calls did nothing, because the catalogs' hook takes this call first.

**Test.** `test/bugs/migrations/D-input-check-does-not-know-a-forks-type`.

**Cost.** None. A name that is not a constant still goes to the server as it is.
