# Default privileges for `PUBLIC` opened Tine's tables

**Showed.** After `ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO PUBLIC` by the role that Tine logs in as, the side tables that Tine made next were open to everybody.

**Found by.** A second reading (a model's) of [rights in a fork](a-fork-gained-rights-through-schema-changes.md).

**Cause.** Tine takes back what default privileges give on its objects, but skipped `PUBLIC`, which rightly has the use of types, functions and some of Tine's schemas.

**Fix.** `PUBLIC` loses all rights on Tine's tables and sequences, and on its schemas all but the use of those that Tine opens itself. An upgrade does the same for what exists, if the default is still set.

**Test.** `main/A-default-privileges-for-public-open-tines-own-tables`.
