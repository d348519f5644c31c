# Python repeated a write that the branch had forgotten

**How it showed.** A `files.write` whose reply was lost could be made a second time, over a later write, if the repeat arrived more than five minutes afterwards: over a slow link, or from a sandbox that had been suspended.

**Found by.** A model, reading the client.

**Cause.** A shard remembers a request's id for five minutes. The Go client stops repeating after three. Python bounded only when a repeat began, by a clock that stops during a suspension.

**Fix.** Before each piece that it sends, Python checks by both clocks how long ago an unanswered attempt went out whole. Past three minutes it raises `Unavailable`, saying that the change may have been made.

**Test.** `python/tests/test_repeats.py`.

**Cost.** None.
