# The name of Tine's login

`"$user"` in a search path is the schema that has the current role's name. The manual's login was `tine`, and so is the schema of Tine's tables.
PostgreSQL looks the name up afresh whenever the role changes, and a superuser may use every schema.

| Option | Result |
|---|---|
| Take `"$user"` out of the path of main's sessions | It leaves a `SECURITY DEFINER` function that the login owns, which an application calls directly with the default path; a function's own path; and an operator's `psql`. After `SET ROLE alice` it also hides her schema, which is a new wrong answer. |
| Set the database's path at attach | It changes every other role's sessions, and any client can set it back. |
| Run main's sessions as another role | `current_user`, owners and default privileges would not be the login's. |
| Rename the schema | Any other name can be a role's too, so the refusal is still needed. The name is in the text of stored functions, on main and on hosts. |
| **Refuse the name** | Chosen. With no such role there is no such path, whoever runs what. |

The first four were reasoned through, and not built.

A cluster that an earlier release attached as `tine` had working forks only if its path lacked `"$user"`. A service may not let that role be renamed. So it goes on if no stored path has the word,
and main's door ends a session that sets it. A direct connection can still do so, and PostgreSQL tells no trigger of a role that is made later.

A role that is made later stays [an open case](../test/bugs/rights/A-a-superuser-named-tine-that-is-made-later-writes-tines-own-tables). It gains no right, since it is a superuser.
Roles that merely hold the four names would be the whole server's, which other databases share, and a tool that makes sure of a role would alter one. An audit that sets its path comes seconds late, and misses `SET ROLE`.
Neither was built. A schema whose name no role can have would end it, at the price of renaming every stored function's references.

`tine dev` and the tests log in as `forker`, a superuser that `initdb` did not make, as the manual does.
