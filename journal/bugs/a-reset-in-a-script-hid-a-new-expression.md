# A reset in a script hid a new expression

**Showed.** After `RESET ALL` in a script, `SET EXPRESSION` on main changed what earlier forks read.

**Found by.** An independent test (a model's).

**Cause.** The script's place is kept in a setting. So an earlier statement was rehearsed in place of the running one, and nothing stops that change afterwards.

**Fix.** A script that resets has all its statements of the tag rehearsed, as one that rolls back has. However else the place is lost, a new expression whose side tables were not retired is refused.

**Test.** `B-after-reset-all-in-a-script-mains-new-expression-changes-earlier-forks` and `B-a-script-that-loses-its-place-changes-earlier-forks`, in `test/bugs`.

**Cost.** Such a script's rehearsals grow with the square of its `ALTER` statements.
