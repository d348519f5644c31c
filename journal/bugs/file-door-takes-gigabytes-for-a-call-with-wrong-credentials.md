# The file door decoded a call before it checked the credentials

**Showed.** One call of 9 MB with wrong credentials took gigabytes.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Each byte of a list became a struct, before anything was checked.

**Fix.** The body stays encoded until the credentials are right, and a list in it may have 131,072 elements.

**Test.** `test/bugs/guards/C-file-door-takes-gigabytes-for-a-call-with-wrong-credentials`.

**Cost.** One more copy of each call's body.

**Tried afterwards.** Lists within lists got past it with a branch's credentials, and are [now counted together](nested-lists-take-gigabytes-on-the-file-door.md). The script's request lacked a field that had been added since, and has it now.
