# A renamed trigger let a fork's earlier rows past main's

**Showed.** A fork wrote a row, and took a sibling's trigger. Main took that too, and renamed it and its function. The fork's row then landed unseen by it.

**Found by.** The tester of the fixes to merges.

**Cause.** [A lapse](siblings-trigger-lets-earlier-rows-past-mains.md) knew its trigger only by those two names.

**Fix.** It also has the function's serial.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** One more field in a lapse.

**Tried afterwards.** It held when main moved the function to another schema, and when it renamed the function and made the trigger again. An earlier build let the row past in both. The fork landed once main had dropped the trigger.
