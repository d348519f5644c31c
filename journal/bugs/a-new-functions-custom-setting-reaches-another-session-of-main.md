# A new function's custom setting reached another session of main

**Showed.** A direct client made a function that sets a computed name, and a session of main called it at once. Another session then had that setting as empty text, and not NULL.

**Found by.** The tester of the SQL door's fixes.

**Cause.** The door judged the call by main's code as it had read it, up to 10 s before.

**Fix.** The look at a session that follows a call of a user's function also takes a stamp of main's functions. If that is not the stamp of the code that was read, the connection serves nobody else, and the code is read again.

That alone left the case failing: its function is named `first`, and every keyword passed for harmless before a parenthesis. Now only those do that cannot name a function, and twenty that the grammar often puts there.

**Still possible.** Functions in C are not seen. New code that runs with no such call was [fixed later](new-code-of-main-leaves-a-setting-to-another-session.md).

**Test.** `TestAFunctionThatTheDoorHasNotReadLeavesNoSettingToAnotherSession`, and `test/bugs/sql/B-a-new-functions-custom-setting-reaches-another-session-of-main`.

**Cost.** That look reads `pg_proc` twice, and not once. It was not measured.

**Tried afterwards.** A trigger that sets a computed name left nothing to another session after a plain `INSERT`. [Through a view it did](a-setting-that-is-set-through-a-view-reaches-another-session-of-main.md), as it had before. New functions were not tried again.
