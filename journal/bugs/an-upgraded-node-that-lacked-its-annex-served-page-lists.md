# An upgraded node that lacked its annex served page lists

**How it showed.** A node of 0.6.1 that had lost its annex's files was upgraded, and started without complaint. Reads of young blobs through it failed for ever, though the other copies were sound.
It also tried to move the wrong bytes to the store. The stand-ins refused them. By the code, a store that does not verify would have taken them, and the sound copies would then have been shed.

**Found by.** An independent test (a model's). Never released.

**Cause.** The migration took the lack of files to mean that it had run. A key's list of pages was then read as its value.

**Fix.** It looks at the keys at every start, and the node refuses to start if one names a file that is missing.

**Test.** `test/bugs/core/C-an-upgraded-node-that-lacks-its-annex-fails-its-reads-for-ever`.
