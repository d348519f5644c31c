# A checkout downloaded the holes of a sparse file

**Showed.** One `truncate -s 1T` kept a fork's checkout from ending.

**Found by.** An independent test (a model's).

**Cause.** It read a hole like any other extent, and hashed every zero. A sync sent them.

**Fix.** `Session.Copy` does not ask for a hole's bytes, and a checkout and a sync pass over them. A checkout's sum stays the plain SHA-256 until a file has shown 1 GiB of zero blocks, and from there takes only the other blocks and their places. To change the sum of every large file would have made earlier checkouts and SQLite's digests disagree with it.

**Cost.** In a checkout of an earlier release, a file with over 1 GiB of zeros counts as changed once it is read again. So does an SQLite database with that many, after a reader has checkpointed it.

**Test.** `scale/C-a-checkout-downloads-every-hole-*` and `TestASumDependsOnTheBytesAndNotOnTheHoles`.
