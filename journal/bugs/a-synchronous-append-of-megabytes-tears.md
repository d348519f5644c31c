# A synchronous append of megabytes tore

**Showed.** Appends of 4 MiB with `RWF_DSYNC` lay in pieces, with another mount's lines between.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** It came with the fix that makes `RWF_DSYNC` durable. Appends bypassed the page cache. The kernel sends such a write in pieces of about 1 MiB, does not say which is the last, and sends no `FSYNC`, so each piece was committed.

**Fix.** Appends go through the page cache, so that the kernel sends `FSYNC` when the whole call has ended.

**Test.** `test/bugs/files/B-a-synchronous-append-of-megabytes-tears`

**Cost.** A read of `/proc` for each open with `O_APPEND`, and for each append however small. Appended bytes take room in the page cache, and a small append may be two requests.

**What is left, or did not work.** Holding back a full piece loses a write whose length is a multiple of a piece, and a short write loses data in programs that do not check. A program that [`/proc` does not show](an-append-from-another-pid-namespace-tears-when-it-stalls.md) still bypasses the page cache, which would cut its small appends too.

**Tried afterwards.** Appends of up to 20 KB through the page cache, by four writers in two mounts, all arrived whole, and four readers saw no mixed line. The build before showed two. Larger and synchronous appends were not tried.
