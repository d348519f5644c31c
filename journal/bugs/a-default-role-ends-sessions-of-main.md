# A default role ended sessions of main

**Showed.** After `ALTER ROLE … SET role` or `ALTER DATABASE … SET role`, a session of main ended with `permission denied for schema tine` as soon as it was given a connection that another had used.

**Found by.** The tester of [the fix that caused it](new-code-of-main-leaves-a-setting-to-another-session.md). No release has it.

**Cause.** The door takes the schema's stamp after `RESET ROLE`, which it took to give the login's own rights. It gives the default role's.

**Fix.** The stamp is taken under `SET ROLE NONE`.

**Test.** `TestSessionsOfMainShareAConnectionUnderADefaultRole`.

**Cost.** Two more small statements when a connection changes hands, in the same round trip. Not measured.

**Tried afterwards.** Ten sessions of main took turns, with their own isolation levels, read-only modes, roles and session users. Each kept its own, in and out of blocks. A role's or database's default role was not tried again.
