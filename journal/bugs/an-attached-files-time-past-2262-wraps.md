# An attached file's time past 2262 wrapped

**Showed.** A file of the year 2400 in an attached tree was shown as of 1815.

**Found by.** The tester of the operator's tools.

**Cause.** Times are stored as 64 bits of nanoseconds. Mounts clamped them, and adoption did not.

**Fix.** It clamps them too, to the years 1677 to 2262. The ledger keeps the wrapped number, which it only compares: clamping it would make old records look like changes outside Tine. Files that were adopted earlier keep their time.

**Test.** `TestTimesThatCannotBeStoredAreClamped`.

**Cost.** None.
