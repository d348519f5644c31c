# A dropped identity column broke every fork's catalogs

**Seen.** Once main had dropped an identity column, each read of a fork's catalogs failed with `column "........pg.dropped.1........" … does not exist`.

**Cause.** PostgreSQL leaves `attidentity` set on a dropped column, and `pgcatalog/sql/facts.sql` asked for its sequence by name.

**Fix.** That query skips dropped columns.

**Test.** `test/bugs/migrations/D-identity-column-dropped-on-main-breaks-every-forks-catalogs`.

**Cost.** None.
