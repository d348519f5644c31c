# A cast to a domain runs main's version of its check

**Showed as:** a fork replaced the function that a domain's check calls, and a cast still passed what the new one rejects.

**Cause:** the cast is to main's real domain, whose check calls main's real function.

**Open.** No fix was tried.

**Test:** the script of this name in `test/bugs/guards`.
