# A slow merge started again for as long as main was written

- **Seen.** A merge with 12 s of joins had not landed after 100 s.
- **Cause.** Each run of its transaction read and joined everything anew, and outlasted its turn.
- **Fix.** A merge remembers its comparisons and joins, so a later run reads only what has changed.
- **Test.** `test/bugs/core/C-slow-merge-starts-again-for-as-long-as-main-is-written`
- **Cost.** It holds the joined texts between runs.

**Found by.** The search of 0.4.0 that made the list of known bugs.
