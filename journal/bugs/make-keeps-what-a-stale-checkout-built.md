# Make keeps what a stale checkout built

**How it showed.** A rebase brought a new source file to a branch. Its checkout built from the old one, synced and landed. Main's `make` kept that build.

**Found by.** An independent test of the clients (a model's).

**Cause.** A merge renews the times of inputs that its source lacked when it built. This branch had the input. Only the directory lacked it, and nothing records that.

**Fix.** [A sync after a rebase is refused](../checkouts-and-moves.md#after-a-move), and says to remove what was built before forcing it. A sync could instead renew the time of each file that it has not seen, but it promises to change no other path.

**Test.** `test/bugs/files/B-make-keeps-a-build-that-a-checkout-made-without-what-a-rebase-brought`.
