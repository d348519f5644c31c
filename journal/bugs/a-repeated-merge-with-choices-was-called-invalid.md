# A repeated merge with choices was called invalid

**How it showed.** The same command with its `--request-id` was refused as another call, though it had landed.

**Found by.** An independent test of the clients (a model's).

**Cause.** The command listed its choices in a map's order, and the digest of a call followed that.

**Fix.** The digest takes each of a call's lists in sorted order, whatever the client. The unsorted digest is accepted too, since 0.6.0 stored that.

**Test.** `test/bugs/assorted/B-a-merge-with-choices-that-is-run-again-under-its-request-id-is-called-invalid` and `TestTheOrderOfACallsListsIsNotPartOfIt`.

**Cost.** Nine bytes in each of the manifest's commands that has an id.
