# A trainer's sandbox

**The problem.** Python could fork, checkpoint and merge, but `run` confines nothing. A sandbox took the manual's six lines of `setpriv` and `bwrap`, and no framework could use one.

| Option | Outcome |
|---|---|
| `run(sandboxed=True)`, with a `tine sandbox` for each command | Each turn would mount again, and start with cold caches. |
| Only yield the directory, and leave the container to the user | Kept, as `sandbox.directory`. Alone it leaves everyone to write the risky part. |
| One container for the whole rollout, which later commands enter | Servers would outlast a turn, but it needs an agent inside, or root's `nsenter`. That is a container runtime's job. |
| **One `tine sandbox` for the rollout, and bubblewrap for each command** | Chosen. At a load of 140, opening took 40 ms, and `true` 58 ms at the median of 21. |

Three details came from asking what a careless caller would expose.

- The manual's recipe binds all of `/etc`, where a node's secrets may lie. This binds seven entries.
- That recipe gives up root and then starts bubblewrap. A virtualenv under `/root` is then out of reach, and with it the `tine` that bridges the doors. So root sets the sandbox up, and `setpriv` runs inside.
  The caller's variables are set after that, since `LD_PRELOAD` would otherwise act on root's processes.
- `tine sandbox` runs a shell that waits on a pipe, so a trainer that is killed leaves no mount behind.

## The framework

Harbor was the first choice, but neither its package nor its source could be had, and an adapter that has never run is a guess. mini-swe-agent's source could, and its environments are a protocol of three methods.

Sixteen episodes ran at once under its own `DefaultAgent` 3.1.0, with its default prompts and its scripted model. Each made one table with its own value, read that into a file and submitted it. All sixteen submitted their own value,
one was merged, and no sandbox was left. No real model was run. The tests cannot install the framework, so they cover all but the raising of its `Submitted`.

## What it meets

| Feature | |
|---|---|
| Snapshot, reset, merge, reads with no mount | `examples/search.py`, under a live sandbox |
| Git's hook | `test_git_is_told_what_changed` |
| Main | Refused unless `shared`: `test_a_refusal_is_raised` |
| Cancellation; the trainer's death | `test_a_timeout_ends_all_that_a_command_started`; `test_it_ends_with_a_trainer_that_is_killed`. Two empty directories stay in the second case. |

## What a second reader found

The sandbox worked with TLS, with a path and with read-only credentials. As a user who is not root only `run` was tried, in a directory that root had prepared: that machine let only root open `/dev/fuse`.
A model's command with a NUL, or of 128 KiB, raised and so ended the episode. The model is now told.
