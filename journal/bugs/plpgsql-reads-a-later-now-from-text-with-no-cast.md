# PL/pgSQL reads a later `'now'` from text with no cast (open)

**How it shows.** In a transaction that the door has begun again, `SELECT due INTO at`, from the text `'now'` into a time, gives a time after `now()`.

**Cause.** PL/pgSQL converts the value itself, by the server's clock, and the rewriter sees no cast to guard.

**Not fixed.** Each assignment, `INTO`, `RETURN` and loop would need its types known. No change was tried.

**Test.** `test/bugs/sql/B-plpgsql-reads-a-later-now-from-text-with-no-cast`
