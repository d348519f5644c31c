# A block that sets a varying setting cannot add a column

**Showed.** A `DO` block set a custom setting or `application_name` from `clock_timestamp()` or a random value. Its `ALTER TABLE … ADD`, of a column or a constraint, then failed with `EXECUTE of this text is not supported in a branch`. Before, it worked.

**Found by.** A tester of the fix named under Cause, by running the same statements on the builds before and after it.

**Cause.** [The fix for a block's settings](default-added-in-a-block-misses-the-blocks-settings.md) makes all of them part of the key under which the statement's translation is found. The block is run again after each miss, with another value, so it never finds one.

**Fix.** A translation that has read none of the application's settings is kept under a key without them. It counts as having read them if the statement or its functions name one, or if it computes a default for earlier rows other than `now()`, `CURRENT_DATE` or `CURRENT_TIMESTAMP`.

**Test.** `test/bugs/guards/D-block-that-sets-a-varying-setting-cannot-add-a-column`.

**Cost.** A change that counts as reading them still fails with `0A000` after any has been given a varying value. Set that one before the block.

**Tried afterwards.** Defaults that read a setting directly, through a domain or by a computed name in a function gave main's values, also in a loop. Serial, random and constant defaults worked after a varying setting. What remains [now has a case](block-that-sets-a-varying-setting-cannot-add-a-computed-default.md).
