# A paused mount could apply a commit twice

**Showed.** Found by reading, and shown only against a mock door: a commit whose reply was lost was sent again however long the process had been paused.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** A shard remembers a commit's ID for five minutes. After that an append would land twice.

**Fix.** A commit that may have landed is not sent again once it is three minutes old, by either clock. It fails as "may have been made".

**Test.** `TestACommitIsNotSentAgainOnceItsIDMayBeForgotten`

**Cost.** None.

**What is left, or did not work.** A pause between that check and the send itself is not covered.
