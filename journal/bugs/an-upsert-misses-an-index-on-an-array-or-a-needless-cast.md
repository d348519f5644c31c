# An upsert missed an index on an array or a needless cast

**Showed.** A false `42P10` for `ARRAY[small, big]`, and for `v::varchar(20)` of a column of that type, since [casts are compared](an-upsert-overwrites-a-row-that-it-meets-in-an-index-on-a-cast.md).

**Found by.** Whoever tried that fix.

**Cause.** An array's first element was taken for the whole key, to which no cast is added unasked. And PostgreSQL does not store a cast to the length that a column has.

**Fix.** The array counts as the whole, and such a cast as none.

**Test.** The script of this name in `test/bugs/sql`. Other lengths and other elements were still refused, as by PostgreSQL.

**Cost.** None.

**Tried afterwards.** Some 300 pairs of index and clause were compared with PostgreSQL, over lengths, precisions, intervals and arrays. Two kinds differed, and are open: [`numeric(10)` is missed](an-upsert-misses-an-index-on-a-numeric-with-no-scale.md), and [a cast that drops a length is accepted](an-upsert-takes-a-cast-that-drops-a-length-for-the-column.md).
