# Forks lacked rows once the login had lost a right

**Showed.** A managed main's login lost a table owner's rights for a moment. Later forks showed old values for the rows that a policy had hidden meanwhile.

**Found by.** An independent test of the operator's tools (a model's).

**Cause.** Tine's sessions let row security filter what they read, and a row host took that for the whole table.

**Fix.** They run with `row_security = off`, which makes that an error. So do the functions that copy a table to its history.

**Test.** `test/bugs/main/B-forks-silently-lack-rows-once-a-managed-mains-login-has-lost-a-right`.

**Cost.** A host cannot follow while the right is lacking.
