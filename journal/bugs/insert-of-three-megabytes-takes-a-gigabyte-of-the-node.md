# A bulk `INSERT` took a gigabyte of the node

**Showed as:** 2.9 MB of text took a node with a budget of 512 MiB past 780 MiB.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause:** the trees of a statement take about 1 kB for each token, and only their depth was bounded.

**Fix:** a statement over 16 KiB has its tokens counted, without the lexer, and charged to half of the node's budget while it is translated. It waits for room, or fails with `54001` if it could never fit.

**Left:** a session's prepared statements, and errors that quote huge values, have no bound.

**Test:** the script of this name in `test/bugs/guards`, and `TestCountTokensAgreesWithTheLexer`.

**Cost:** at the default budget a branch's statement may have about a million tokens.
