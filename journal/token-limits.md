# Bounding what a token can make

## The problem

The manual's own token for an agent's checkpoints made 2,000 forks in 49 ms, with no time to live. Each could write 100 GiB, and all outlived the branch that the token was under.

## Where to count

Branches and time are the manifest's own facts, so it judges them as it applies a command, as it does [a token's rights](scoped-tokens.md). No race between nodes is left to handle.
The counts are derived from the branches' records, so none is stored and none can drift.

Bytes are written to many shards and to PostgreSQL, and never through the manifest. Only the last of these was built; the others were rejected on paper.

| Option | Against it |
|---|---|
| One counter that every write consults | A trip to the manifest's log in each write, which is what the shards exist to avoid |
| Add up the stores' counters every few seconds, and then stop the token's branches | A thousand forks can write for those seconds, or for as long as the adder is down. Which rollout fails depends on its siblings' timing, which is noise in a reward. |
| **Reserve each fork's limit when it is made** | A fork pays for what it does not write |

Reserving adds no call to a write, since both stores already kept a count for each branch.

A reservation first looked as if it could end at discard. But "fork, fill, snapshot, discard, fork the snapshot" keeps every byte with two live branches. Ending it at reclaim is safe, but makes a fork fail for some seconds after a discard.
So each record counts its live descendants, and the refund comes in the entry that discards the last.

The stores' counts go by the branch, so a reset or rebase starts them again. Carrying them over would not be enough, since snapshots keep the old writes. A move therefore reserves again, and a rebase also for what it copies.

## What small limits uncovered

The limits of 100 GiB and 10 GiB were seldom met, which hid three faults.

- **Small rows were never stopped.** A row is charged with a chance in proportion to its size. Past the limit the charged row failed, and took its charge with it as it rolled back, while the other 99 in 100 went in.
  A branch with its own limit now also checks at each write's start that there is room for one more charge. The [direct form](direct-writes.md) has the node's limit built into a shared view, so such a branch does not use it.
  That has a price. One client's 1,000 updates by key averaged 1.69, 1.27, 1.67 and 2.30 ms with a limit, against 1.13, 0.95, 1.07 and 1.16 without, in alternate runs on a loaded machine. Passing the limit as a parameter should win it back; that was not tried.
- **A full branch could not be read.** A reader asks a local mount for its changes by writing a record, which counted as bytes. Records of locks and mounts are no longer refused.
- **A local mount accepted what it could never send,** and then every fork and diff failed. It already asked how much room was left for names; bytes now go through the same question and overdraft.

## With other features

| Feature | Outcome | Test |
|---|---|---|
| Fork, snapshot, renew, expiry, created databases, a restart | Counted | `TestLimitsHoldInRandomHistories`, which rebuilds the state from its records at each step |
| Reset, rebase | Keep the limit and the root, and reserve again | That, and `TestATokensBytesHoldThroughResetAndRebase` |
| Several nodes | One log decides | `TestRacingForksStopAtATokensLimit` |
| Merge, `--combine`, `--since`, revert | Refused to a token with a limit on bytes | `TestLimitsThatCannotHoldAreRefused` |
| Local mounts | `EDQUOT` at `write` | `TestAFullBranchKeepsWhatItsLocalMountAccepted` |
| Row hosts, real databases | Limited | `TestMaxBytesHoldsOnARowHostAndInRealDatabases` |
| Leaving a row host | Keeps the limit, and is never refused | `TestLimitsGoWithABranchToAnotherHost` |
| Upgrade | Stored tokens and branches have no limits and no root | `TestAnEarlierTokensForksLiveOn` |

## What a second reader found

A limit of 2 MB stopped `CREATE TABLE AS`, materialized views, added columns, upserts, `MERGE`, `COPY` and writes through views. A local mount kept its count when its process was killed. Five ways got past a limit.

| Way | Now | Test |
|---|---|---|
| Small rows, under the node's `megabytes` | A node that has seen a branch refused treats it as one with `--max-bytes`. So each node lets about one more sample through, and others' writes pay one lookup in a map. Checking in every transaction would have cost all branches the direct form. | `TestSmallRowsStopAtTheLimit` |
| A loop with `EXCEPTION WHEN OTHERS`, under either limit. It skipped the sampled rows and kept the rest. | The error is of Tine's own class, which no handler catches | The same |
| Temporary tables had only the node's 10 GiB | They have the branch's limit | `TestTemporaryTablesAndDefinitionsCountAgainstMaxBytes` |
| Definitions: eight functions of 0.9 MB each | A limited branch is charged for the text of each schema change. What Tine makes for a new table or index [was added later](bugs/tables-and-indexes-escaped-max-bytes.md). | The same |
| Uploads that are never committed, such as puts with a wrong digest | Each node takes about 2N from a branch in an hour | `TestUploadsThatAreNeverCommittedAreBounded` |

An exact count of uploads needs a replicated write before each. A count in each node's memory is enough for a bound, which is all that a store needs. Objects meet it before files do, and a local mount is told what is left,
so that failed puts cannot strand what the mount has accepted.

A client could also roll each refusal back to a savepoint, since a transaction looks at its count only once. The door now refuses that transaction's later writes.
