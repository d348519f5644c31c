# A merge failed while a row host forgot a sequence

**How it showed.** A merge between row hosts got a 500, "could not open relation with OID".

**Found by.** The promise check, once its judge no longer let a 500 be repeated in silence.

**Cause.** Opening a mirror spoils the blocks of every borrowed sequence. It found a block's name, waited for the pull that was dropping it, and then opened what was gone.

**Fix.** It first locks the blocks' rows, and so passes over those that the pull has deleted (`keys.sql`).

**Test.** `TestAMirrorOpensWhileItsHostForgetsASequence`

**Cost.** One row lock for each borrowed sequence, when a mirror is opened.
