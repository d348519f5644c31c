# A merge ran a cast's function as the superuser

**Showed as:** an ordinary role of main's had a cast from its enum to `integer`, and a check that used it. A merge between two branches ran the cast's function as Tine's superuser.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause:** `ddl.Pure` saw only casts to a qualified type, and whatever it passed ran on the merge's own connection.

**Fix:** `Pure` now follows the types of the columns that an expression names to the user's casts, and a cast to the domains inside its type. And it no longer guards rights alone: a merge between branches makes each query that computes an expression a view, inside a savepoint, and reads it through a function that belongs to a role with no rights. So does any merge that computes a default outside a cell. The text goes to the server as one statement.

**Failed first:** the function belonged to the branch role, in `tine_run`, which a server lacks until a branch has connected to it. Creating a branch's types on a row host as that role failed for the same reason, and was undone.

**Left:** a side index, a partition's bound in a merge into main, and a branch's type that is copied to another server still rest on the judgement alone. Indexes with an explicit cast, an implicit one, a domain and an array of a domain were refused, as was a domain with a literal of such an array.

**Test:** the script of this name in `test/bugs/guards`.

**Cost:** a view, a role and a function, made and rolled back, for each such constraint in a merge between branches. Columns are matched by name in any table, so a database with an implicit cast through a function of the user's may see such a merge refused needlessly.
