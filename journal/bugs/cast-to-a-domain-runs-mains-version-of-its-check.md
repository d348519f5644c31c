# A cast to a domain ran main's version of its check

**Showed.** A fork replaced the function that a domain's check calls, and a cast still passed what the new one rejects. So did an operator and an aggregate over that function. And if main replaced it, an earlier fork's cast obeyed main.

**Found by.** An earlier round of testing, which left its case open.

**Cause.** The cast is to main's real domain, whose check calls main's real function. Only a change of the domain itself was looked for.

**Fix.** A cast, operator or aggregate is refused if it may reach a function that the branch has changed since its cut. A cast to a domain also checks, as it runs, that main has changed none of those functions.

**Test.** The script of this name in `test/bugs/guards`, and `TestMainsVersionOfAFunctionNeverRunsForABranchs`.

**Cost.** Those uses fail with `0A000`. Functions are followed by name, so a change to an overload counts too. A plain column of the domain works as before.
