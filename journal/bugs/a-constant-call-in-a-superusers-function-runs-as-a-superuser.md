# A constant call in a superuser's function runs as a superuser

**Showed.** A superuser's SQL function called an ordinary role's immutable function with a constant. That role indexed the first and truncated its table while a fork lived. Its function reported `postgres` as its user.

**Found by.** Whoever fixed the guards, by reading. A tester then confirmed it.

**Cause.** [The guard on constant calls](a-constant-call-in-an-index-runs-as-a-superuser.md) trusts a superuser's function, whatever it calls. The planner looks into its body, and Tine plans as a superuser.

**Fix.** None was tried. It is open.

**Test.** `test/bugs/main/A-a-constant-call-in-a-superusers-function-runs-as-a-superuser`, marked as open.
