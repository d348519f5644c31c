# A fork that was far ahead repeated main's numbers

**Showed.** A fork's sequence landed. The fork drew 110,000 numbers, took main, and kept its own copy. It and main then drew the same number.

**Found by.** Whoever fixed [the same for a small lead](fork-that-has-drawn-further-repeats-mains-numbers.md), by reading.

**Cause.** A refresh drew at most 100,000 keys from main's copy, because it drew them one by one in PL/pgSQL.

**Fix.** It draws them in one query, up to 16,777,216, which is all that a branch may draw from an `integer` sequence. A row host draws by blocks, up to 1,048,576. This moves the limit, and does not remove it.

**Test.** The script of this name in `test/bugs/migrations`.

**Cost.** On a busy machine, a refresh took 6 s to pass 16,000,000 keys, and 7 s to pass 300,000 from a row host.

**Not covered.** [A fork that is further ahead still, or a sequence that cycles](fork-that-is-beyond-its-share-repeats-mains-numbers.md).

**Tried afterwards.** On a row host, a lead of 120,000 held for `integer`, a cache, and steps of 7 and -3.
