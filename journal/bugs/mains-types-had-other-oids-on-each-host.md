# Main's types had other OIDs on each host

**Showed.** After a drain, Django read an `hstore` as text, and a prepared statement that returned an enum failed.

**Found by.** An independent test (a model's).

**Cause.** Each host numbered the types itself, and drivers keep the numbers.

**Fix.** Every host gives a type [the same OID](../type-oids-on-hosts.md).

**Test.** `TestMainsTypesHaveTheSameOIDsOnEveryHost`, and in `test/bugs/operating`, `B-django-reads-mains-hstore-…`, `D-a-prepared-statement-that-returns-mains-enum-…` and `B-a-host-that-is-added-later-…`.

**Cost.** Some updates of the catalogs when a host makes a type.
