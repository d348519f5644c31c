# A branch in a container

## Problem

A trial with bubblewrap needed a launcher with four `socat` processes for each rollout, because the doors were TCP only. A command that ran
as another user got `Permission denied` from `tine run`. An id-mapped bind of a mount fails with `EINVAL`, and `tine mount B /dev/fd/3`
failed with "not a directory".

## One directory

Every runtime can bind a directory, so `tine sandbox` puts everything in one: the mount, two sockets and the credentials. The CSI driver
publishes the same directory, with the same code.

| Who serves the sockets | Verdict |
|---|---|
| The nodes | They are on other machines. |
| The machine's shared relay | It cannot know when a sandbox has ended, and ends with the control group that started it. |
| `tine sandbox` itself | Chosen. It lives exactly as long as the sandbox, and is the relay's code with another listener. |

The sockets do not check which branch a client names. The doors do, and the directory has one branch's credentials.

A socket's address holds 107 bytes, and a kubelet's volume paths are longer before the socket's name is added. Binding through
`/proc/self/fd/N/NAME` has no such limit. Inside, the path is short.

## Clients that want TCP

No stock S3 SDK takes a Unix socket from the environment. Someone must listen inside the sandbox's network namespace.

- From outside, by `setns`: needs root, the namespace must exist first, and gVisor's network is not the kernel's. Not built.
- From inside: `tine bridge`, which needs nothing. Its ports are fixed, so that `env` can be written before it starts, and so that
  `socat` can stand in for it. The first design picked free ports for each command; a server that one command left running would have lost its database.

## Owners

Id-mapped mounts need the kernel's support for FUSE, root, and a user namespace for each sandbox. A mount already decides which owner it
shows, so `--owner` is a few lines (`mount/kernel/users.go`).

What to store was the harder half. Storing the sandbox's number, as a mount by an ordinary user does, puts that number into the real tree at a merge, and makes two
siblings that wrote the same file under different numbers conflict. So a new file takes its directory's owner. A plain
`chmod u+s` would then make a set-user-id file of root's, so such a mount drops the set-id bits of files. That prevents accidents, and is no wall:
the branch's credentials can store any owner and mode by calling the file door.

## What was run

bubblewrap, in `test/sandbox`, from the manual's own text. gVisor (`runsc` of 24 February 2026, no network), by hand: files, git, SQL by socket and by
bridge, and S3. runc 1.1, by hand: files and SQL. QEMU 7.2 with virtio-fs, in software emulation, by hand: the guest's user read a private file and wrote another,
which a fork then had, with its directory's owner.
