# An upsert missed an index on an array or a needless cast

**Showed.** A false `42P10` for `ARRAY[small, big]`, and for `v::varchar(20)` of a column of that type, since [casts are compared](an-upsert-overwrites-a-row-that-it-meets-in-an-index-on-a-cast.md).

**Found by.** Whoever tried that fix.

**Cause.** An array's first element was taken for the whole key, to which no cast is added unasked. And PostgreSQL does not store a cast to the length that a column has.

**Fix.** The array counts as the whole, and such a cast as none.

**Test.** The script of this name in `test/bugs/sql`. Other lengths and other elements were still refused, as by PostgreSQL.

**Cost.** None.
