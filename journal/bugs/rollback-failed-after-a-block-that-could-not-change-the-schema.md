# ROLLBACK failed after a block that could not change the schema

**Showed.** A block moved the client's cursor and then made a table. It failed with `40001` in place of its refusal, and the `ROLLBACK` that followed with `25P02`.

**Found by.** An independent test (a model's) of [the fix that spares cursors](a-repeated-statement-repeated-what-no-rollback-undoes.md).

**Cause.** The door noted that the next statement would change the schema, though it did not run the block again. And undoing the attempt forgot the cursor.

**Fix.** That note ends when the client is told of the failure (`GiveUp`), and the cursor is remembered.

**Test.** `sql/D-rollback-fails-after-a-refusal-of-code-that-moved-a-cursor`.

**Cost.** None.

**Afterwards.** [A read-only snapshot](a-read-only-snapshot-could-not-execute-after-a-fetch.md) needed another fix.
