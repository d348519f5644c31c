# A drain cut off a session that read its rows slowly

**Showed.** A relayed client that took over ten seconds to read its last result lost its connection when the node was drained.

**Found by.** An independent test (a model's), before any release had it.

**Cause.** The door gave the relay ten seconds to answer a mark that lay behind those rows.

**Fix.** That time now starts when the door closes.

**Test.** `test/bugs/*/D-a-session-that-reads-its-rows-slowly-is-cut-off-when-its-node-is-drained`.

**Cost.** A drained node keeps such a connection until it is read.
