# Where a token's rights are checked

## Problem

A trainer should fork and not merge, and an agent should checkpoint its own branch and reach nothing else. Calls name branches, and names are reused.

## Options

Neither of the first two was built.

| Option | Why not |
|---|---|
| Signed tokens that carry their rights, with no record | They cannot be listed or revoked |
| A record, checked in the control door before the call | Between the check and the call a name can be discarded and taken by another's branch. A merge's default target is not known at the door. |
| **A record, checked as the manifest applies the command** | Chosen. The check sees the ids that the command acts on, in the same step. |

A token's secret is derived from its number, as a branch's password is, so a retried creation returns the same one and the manifest stores no secret.

## Holes found while writing it

- A repeated request id returns the first outcome, with its credentials. Each token therefore has request ids of its own.
- The right to open branches would have included main, whose credentials can write anything, and so made "cannot merge" empty. No token opens main.
- A trainer needs to reopen its forks, but should not write to an engineer's prepared branch. A branch records the token that made it.
