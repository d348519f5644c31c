# A draft wrote in a read-only session

**Found by** an independent test (a model's). No release had it. On a busy node, a session with `default_transaction_read_only` committed an `UPDATE`.

**Cause.** The door drafts a write once PostgreSQL has accepted that text under the same settings, in a transaction that asked for nothing special. Another session had sent `BEGIN READ WRITE` and then a plain `BEGIN`, which only warns. The door took the second for the start of a plain block, and learnt from it.

**Fix.** A `BEGIN` inside a block makes it special. And a session that is read-only by default has no drafts, whatever has been learnt.

**Test.** `sql/B-a-draft-writes-in-a-read-only-session`.
