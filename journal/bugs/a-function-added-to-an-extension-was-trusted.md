# A function that was added to an extension was trusted

**Showed.** An ordinary role added its function to its own extension, and merges ran it as a superuser.

**Found by.** An independent test (a model's).

**Cause.** Any member of an extension counted as the extension's code.

**Fix.** A function, type or operator counts so only if a superuser owns it: `tine.is_extensions_code`.

**Test.** `test/bugs/rights/A-a-role-adds-its-function-to-its-extension-and-tine-runs-it-as-a-superuser`.

**Cost.** Tables that call other members are written as their owner, which is slower.
