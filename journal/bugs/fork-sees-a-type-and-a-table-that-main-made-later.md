# A fork could use a type that main made later

**Showed as:** `enum_range(NULL::later_kind)` listed the labels of main's later enum, and `has_table_privilege('later', …)` was true.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause:** a type's name that the catalog lacked passed to the server as it was. The privilege functions answered without looking the name up.

**Fix:** the rewriter asks the server what such a name is, and fails with `42704` for an enum, domain or row type. Relations' names in `has_*_privilege`, and types' names in `pg_input_*`, are looked up among the branch's objects.

**Left:** a function's body that was translated before main made the type still finds it.

**Test:** the script of this name in `test/bugs/guards`, and `test/sql/testdata/scripts/ddl_defaults.sql`.

**Cost:** one query when a statement that names such a type, or a range type of the user's, is first translated.
