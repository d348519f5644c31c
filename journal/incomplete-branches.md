# Branches that may have lost writes

A local mount sends its files late, and rows commit at once. When its process was killed, the branch had a row and lacked the file written before it. `tine release` said so once, to whoever ran it. A scorer then saw a state that never was.

## Where the mark lives

| | |
|---|---|
| In the branch's shard, with the owner's record | One commit would end the ownership and mark. But `list` would ask every shard, forks do not inherit those records, and a lost database has no shard. |
| **In the manifest** | `list`, forks and merges already read that record. It takes two commits, so the mark goes first. A crash between them leaves a branch that is marked and still owned, and never one that is free and unmarked. |

Nobody can know what a dead mount had, so the mark says "may". It is left off only if the mount answered, or was resting, which it ends by a commit before it takes any change.

## What it does

| | | Why |
|---|---|---|
| Fork, snapshot | Inherits the mark | Refusing would keep the user from looking. Not inheriting would launder it. |
| Merge from it, export | Refused | The target would take on the torn state, and main cannot be discarded. |
| Merge into it, revert, diff, reads and writes | As ever | They pass nothing on. |
| Accepting | A control call | The branch's own credentials are a rollout's, which must not clear what its scorer is to see. |

## What a second reader tried

A mount was killed after a row was committed and before its file was sent. Until a release, `list` and `status` show nothing and the row can be read, but each read of files, fork and merge is refused as `owned`. So nobody sees the file missing.
A fork that was already waiting for the dead mount when the release came had the mark. A merge that was waiting was refused.
