# `"$user"` in a search path meant Tine's own schema

**Showed.** With the login `tine`, which the manual gave, no fork answered a query. On main, `DELETE FROM objects` left the user's rows and emptied Tine's table of that name.

**Found by.** An independent test (a model's). All other tests logged in as `postgres`.

**Cause.** PostgreSQL's default path is `"$user", public`, and Tine has a schema named `tine`.

**Fix.** [No role that can use one of Tine's schemas has its name](../the-logins-name.md). A fork's path leaves `"$user"` out if it would name one.

**Test.** `test/bugs/operating/A-user-in-a-search-path-means-a-schema-of-tines`.

**Cost.** Such a role must be renamed before an attach. A cluster that was attached under one needs that, or a path without `"$user"`, before its upgrade.
