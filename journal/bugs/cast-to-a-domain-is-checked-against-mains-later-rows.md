# A cast to a domain ran main's function on main's rows

**Showed as:** a fork's cast accepted a code that main added later, and refused the fork's own.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause:** the policy judged the functions behind operators and casts, but not a domain's checks, which the server runs as they are.

**Fix:** naming a type is refused with `0A000` if it holds a domain whose check may reach a `SECURITY DEFINER` function, or any other that a branch may not run as it is.

**Left:** a value that is converted with no cast, as when it is written to a column of arrays of such a domain.

**Test:** the script of this name in `test/bugs/sql`.

**Cost:** those casts are refused, not translated.
