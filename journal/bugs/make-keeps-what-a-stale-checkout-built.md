# Make keeps what a stale checkout built

**How it showed.** A rebase brought a new source file to a branch. Its checkout built from the old one, synced and landed. Main's `make` kept that build.

**Found by.** An independent test of the clients (a model's).

**Cause.** A merge renews the times of inputs that its source lacked when it built. This branch had the input. Only the directory lacked it, and nothing records that.

**Fix.** None, and none was built. A sync could renew the time of each file that it has not seen, or give its own an older one. But it promises to change no other path, and to send its own as they are. A record in each synced file of the instant that it was made from would do, and needs a new format for shards.

**Test.** `test/bugs/files/B-make-keeps-a-build-that-a-checkout-made-without-what-a-rebase-brought`, which is open.
