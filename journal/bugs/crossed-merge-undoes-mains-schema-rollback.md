# A crossed merge undid main's rollback

- **Seen.** A winner that had taken main's changes applied them again after main had rolled them back.
- **Cause.** With no one instant that held all that both sides had, the schema merged from a stale one.
- **Fix.** The manifest describes the base as a merge of every latest instant that both sides have, each pair from its own base, and the database works that out. Where an instant is gone or those merges conflict, each of the source's changes is a conflict.
- **Test.** `test/bugs/merges/A-crossed-merge-undoes-mains-schema-rollback`
- **Cost.** More schemas are read, and a row host mirrors the third branch. Receipts note whether their branch changed the schema, so that most are passed over.

**Found by.** The search of 0.4.0 that made the list of known bugs.
