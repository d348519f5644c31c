# A body that was translated earlier names a type that main made later

**Showed as:** a fork's function listed the labels of an enum that main made after the function's first call.

**Cause:** a name that nobody has passes into the function's copy as it is, and PostgreSQL resolves it when the copy runs.

**Open.** No fix was tried.

**Test:** the script of this name in `test/bugs/guards`.
