# A branch in a pod

## Problem

An unprivileged pod cannot mount FUSE. A sketch of a driver showed that a kubelet could give one a local mount, but it called the `tine` program with the
admin token, so any pod could name any branch. It also started the mount process in its own container, so each update of the driver would have broken every pod.

## Two processes

| Design | Verdict |
|---|---|
| One process | Each restart loses the mounts' unsent changes, and their devices. |
| A mount pod for each volume, as JuiceFS has | Needs rights in the Kubernetes API, and gives up the cache that a machine's siblings share. |
| A sidecar that is handed `/dev/fd/N` | Puts a mount process, and a route to the file door, inside each untrusted pod. `tine mount` allows it, for other drivers. |
| A driver that keeps nothing, and one keeper for each machine | Chosen. The driver needs no privileges. |

The keeper also renews the forks and serves the sockets. With either in the driver, a driver that stayed down would break pods after all.

Both are `tine-csi`, and not `tine`, which starts for every command of every rollout and would run gRPC's initialisers each time.

## Whose token

A driver with a token of its own would need a policy for which namespace may name which branch. Scoped tokens are that policy already, and Kubernetes decides who may use a secret. So every call bears
the pod's token, and the node refuses. Taking a branch's own credentials from the secret was dropped: they come with the doors' addresses, which would let a pod's author aim a privileged process at any host.

`NodeUnpublishVolume` carries no secret, so the keeper holds the token in memory. It writes only the branch's credentials to disk, which is enough to release the branch after a crash.

## A dead machine

A fork that goes with its pod has a time to live, which the keeper renews. No controller is needed, and so no token that reaches everything.

A named branch is harder, since a local mount owns it and ownership never runs out. Three ways were weighed:

- *The node releases a silent owner by itself.* Then a merge could land a tree without files that had been closed, and nobody would have asked for that. Refused.
- *The next pod always releases.* Two pods that name one branch by mistake would take it from each other.
- *The next pod, or the machine's next keeper, releases an owner that stays silent for 20 s* (`owner.Evict`). Chosen. It is one call in the node, so it cannot take the branch from a
  mount that arrived meanwhile. A read cannot serve as the probe: a resting owner is not asked.

So a branch whose machine never returns, and that no pod asks for, still waits for `tine release`.

A keeper that restarts leaves the dead mounts in place. Mounting again would let a pod carry on without its latest writes, and without knowing.

## What was run

`test/sandbox` starts a kubelet, an API server, a scheduler and containerd in namespaces of its own, and applies the shipped manifests. It deletes the driver's pod while a rollout has a file open.

`csi-sanity` 5.7 passes 13 checks of the identity and node services. It publishes only volumes that it has created, and the driver has no controller, so the test
adds one that only hands out attributes. The controller's own checks are not run.
