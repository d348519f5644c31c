# A sync overwrote another's edit of a file that it had only touched

**How it showed.** After two resets, a sync was refused at a file whose contents the checkout had never changed. `--overwrite`, which the refusal advises, then undid another client's edit. It was not released.

**Found by.** The promise check, as `sync`, in its first run with checkouts.

**Cause.** A touched file gave way to another's change only while its time differed from the one in the state. The first sync that gave way noted the new time. When a reset had the path looked at again, it was neither touched nor edited, and so a conflict.

**Fix.** A path of a commit that was taken back counts as touched (`checkout/reconcile.go`).

**Test.** `test/bugs/files/B-a-sync-overwrites-anothers-edit-of-a-touched-file-after-two-resets`

**Cost.** None.
