# A huge sparse file holds up write-back

**How it showed.** After `truncate -s 1T` on main, a small file had not reached its real path in ten seconds.

**Cause.** A real file is known by the SHA-256 of all its bytes, holes included, and write-back takes one step at a time.

**Still open.** No fix was tried. A digest that skips holes would change what the ledger stores.

**Test.** `test/bugs/operating/D-a-huge-sparse-file-holds-up-write-back`
