# A row host could not draw from a sequence that main had just dropped

**Showed.** A fork's `nextval` failed with `2200H`, in two of six runs of an existing case on 0.6.0.

**Found by.** That case.

**Cause.** The host still knew the sequence, and main lent no keys of it.

**Fix.** If a merge brought the sequence, the fork then goes on alone, as it does once the host has heard.

**Test.** `migrations/B-fork-on-a-row-host-repeats-numbers-of-a-sequence-that-a-merge-brought`.

**Cost.** None.
