# A locking cursor returned a changed copy of equal rows

**Showed.** A keyless table had two equal rows. A cursor `FOR UPDATE` returned both, after its transaction had deleted one.

**Found by.** The tester of the SQL door's fixes.

**Cause.** A ledger counts the copies that were removed, and cannot say which they were.

**Fix.** The fetch is refused when only some copies have been changed. A locking query inside a write is not, so a queue's `DELETE … USING (SELECT ctid … FOR UPDATE)` works as before.

Passing over the first copies was rejected: it is wrong if the transaction changes a copy that the cursor has yet to reach.

**Test.** `test/bugs/sql/B-locking-cursor-returns-a-changed-copy-of-equal-rows`

**Cost.** A locking loop that changes equal rows one at a time, by a subquery's `ctid`, is refused too. Give the table a key.

**Tried afterwards.** On a row host, changing one of two equal rows was refused, and changing both gave main's rows. The case now accepts this one refusal, which it did not before. It still fails on the build that returned both rows.
