# A fork in anybody's container

## Problem

A lab's trial (a model's) found that no framework's tasks ran in `Branch.sandbox()`, which has no image, no root and no lasting process. Each application's config also had to be rewritten for a branch's port, user and password.

## Who starts the bridge

The bridge must run inside, since only there is the container's network. Providers differ in what lasts: Docker keeps one network for all commands, and Gym's bubblewrap makes a new one for each.

| Option | Outcome |
|---|---|
| As the container's entry point | It replaces the image's own, which tasks rely on, and some providers have none. |
| From outside, by entering the container's network | It needs root and the container's process, which remote daemons and gVisor do not give. |
| One for each command | Two commands at once meet on the ports, and a server loses its database when its command ends. |
| **Each command starts one unless one is running** | Chosen. It suits both kinds, and mends a bridge that the agent has killed. `true` took 43 ms in all under Gym, on three busy cores. |

An abstract socket shows that one is running. It belongs to the network, as the ports do, and goes with the process. The variables come from the same step, so no secret is in the provider's arguments or logs.

## Any login

All that runs in a sandbox can read its credentials, so there a password guards nothing. The bridge logs in with them and hands the connection over.

| Option | Outcome |
|---|---|
| The door takes aliases of a login | Every application calls itself `postgres`, so a name cannot choose a branch. |
| Only port 5432 takes any login | A config with a user and no port gets 7402 from `PGPORT`. So both do. |
| Any unknown database means the first | A suite would then empty the development database while it thought that it had its own. So names are listed. |
| On by default | In the machine's network it would open the branch to every user. The bridge compares its namespace with those that `tine sandbox` noted, and refuses. In gVisor, or a pod whose keeper cannot see process 1, that comparison says nothing. So the command needs a flag, which `Rollout` gives. |

## The framework

NeMo Gym takes providers by entry point, and its bubblewrap provider runs without a daemon, so the adapter could be tried. The first two tries failed on rules that its interface does not state:
nothing can be bound under `/opt`, or over the sandbox's own working directory. A stand-in had passed both.

Then sixteen episodes ran at once under `AsyncSandbox`. Each uploaded a file, made a table through port 5432 with a login of its own, stepped back, downloaded its result and timed a command out. All had their own values, one was merged, and no fork was left.

Gym's snapshots promise all of a container's files, so the adapter does not offer Tine's as those. Apptainer and enroot share the machine's network by default, and are refused.

## Left

Docker was not run. An S3 client must still take its keys from the variables. `tine` needs glibc, so Alpine's images cannot run the bridge.
