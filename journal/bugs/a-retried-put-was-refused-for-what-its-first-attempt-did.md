# A retried put was refused for what its first attempt did

**How it showed.** A put landed near `--max-bytes`, and its reply was lost. The retry was told that it had passed the quota. Parts and archives were too, and a part whose upload had ended.

**Found by.** An independent test of the clients (a model's). The other three came from reading.

**Cause.** The room and the upload were checked before the stored answer was sought, which needs the body's digest.

**Fix.** A retry that is refused so has its body read and not stored, and then gets the earlier answer if there is one.

**Test.** `test/bugs/assorted/B-a-retried-put-that-landed-is-told-that-it-passed-the-quota` and `B-a-repeated-part-or-archive-that-landed-is-refused`.

**Cost.** A retry that is over the limit sends its body before it is refused.
