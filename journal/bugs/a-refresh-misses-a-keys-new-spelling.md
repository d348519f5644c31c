# A refresh missed a key's new spelling, and the next merge undid it

**Showed.** Main changed a `citext` key from `mcdonald` to `McDonald`. A fork took main and still had `mcdonald`. It edited another column and landed with no conflict, and main had `mcdonald` again.
A revert in a branch left the new spelling. The same went for `1.0` and `1.00`, `'1 day'` and `'24:00'`, and `0` and `-0`.

**Found by.** The tester of merges.

**Cause.** Both look a row up by a key from a record of the write, and took the key's columns from that record. Main's history has the old spelling, and a branch's version the new one.

**Fix.** `landing.Found` takes them from the row, and from the record only if there is no row.

**Test.** `a-refresh-misses-a-keys-new-spelling-and-the-next-merge-undoes-it` and `a-revert-does-not-put-back-a-keys-spelling` in `test/bugs/merges`.

**Cost.** None.

**Tried afterwards.** Seven kinds of key, among them a nondeterministic collation, a domain and an array, through refreshes, reverts, deletions, siblings and `--combine`, with and without a row host. No spelling was lost.
`--combine` does not join the target's new spelling with the source's edit of another column: that is a conflict.

**Tried afterwards.** A refresh and its revert with a numeric key, and keys of a domain, an enum, `char` and a collation, held.
A key of a `NOT NULL` domain, an enum, a composite type, an array, a number and `citext` was deleted, changed and respelled, then refreshed and reverted. A respelled parent cascaded beside a fork's new child. All held.
