# One stalled fetch held up every reader of an object

**Found by** an independent test (a model's). No release had it. One reply of the real bucket stopped halfway, and other branches' reads of that object waited for it, though the bucket answered every new request.

**Cause.** Readers share one fetch of a piece, and waited for it without a limit.

**Fix.** A fetch is shared for a second. Then one of those who wait fetches the piece too, and the rest share that.

**Cost.** A piece that takes several seconds is fetched once for each, if so many readers want it.

**Test.** `operating/C-one-stalled-reply-of-the-bucket-holds-up-every-branchs-reads-of-that-object`.
