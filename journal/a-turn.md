# What one tool call costs, and where it sees the tree

## The problem

An agent's harness calls `tine run` for each tool, often several at once. Three things went wrong.

- A second `tine run --local` of a branch was refused, since the first owned it.
- Each run had a new temporary directory. A virtualenv made in one run silently fell back on the system's Python in the next.
- The program took nine times as long to start as `psql`.

## Sharing a mount

The mount process keeps each local mount under its branch's credentials, with the processes that use it. A run asks to join before it mounts anything.
Knowing the secret is the right to join, as it is the right to mount.

| Race | What settles it |
|---|---|
| Two runs start at once, and both find nothing | Each brings a device and asks again. The first is opened; the second waits, joins it, and unmounts its own. |
| A run starts as the last one ends | Parting marks the mount as ending. The newcomer waits until the branch has been given up. Relying on the cluster's 250 ms of patience with an owner would fail under load. |
| Two end at once, and one unmounts under the other's last question | Each asks whether all was sent *before* it parts. |
| A run is killed | It is dropped at the next poll, and the mount ends if it was the last. |
| The mount has been released | It is not joined. |

A run without `--local` joins nothing. In a local mount its `close` would stop being an acknowledgement. In another default mount it would answer for writes that others had dropped, and see writes that they had not closed.

A mount that outlived its last run would keep the kernel's caches for the next turn. It was not built: the end of a run is promised to give the branch up, and a merge into the branch or a run on another
machine depends on that. A harness that wants warm turns holds `tine mount --local`, and its runs join that.

## One path

The mount stays where it was, in a temporary directory of the caller's namespace, where the mount process, its scouts and later runs can find it. The command's thread leaves that namespace and binds the mount at `/run/tine/tree`,
the path that a pod has, so a virtualenv that was prepared by `tine run` works in a sandbox.

- Go's `Unshareflags` would do, but it makes every mount private, and an automounted home directory would then never appear. The namespace is a slave.
- A run of branch B within a run of branch A would hide A, and `diff -r "$PWD" .` would compare B with itself. Giving B a temporary path would be worse: its virtualenv would lead into A. It is refused unless it names a place.
- Others than root need a user namespace. There `sudo` and `fusermount3` fail, root's files show as nobody's, and some distributions forbid it. That would break working programs, so they must ask, with `--at`.
- A new namespace copies every mount. Where the root is not a shared mount, as in most containers, a copy keeps another branch's default mount served until the run ends. It does not keep a branch owned after `tine unmount`.
- One path in every fork has a price. A daemon that one run leaves behind sees that run's tree at the path which a later run hands it. `--at ''` is for such tools.

## Starting

`GODEBUG=inittrace=1` and a profile of allocations showed where `tine --version` went. CPU in ms, the median of 60 runs of each build in turn, on a busy machine of 32 cores:

| | CPU | Initialisers allocate |
|---|---|---|
| Before | 79 | 18 MB |
| Templates parsed at first use; a name's length counted outside its pattern, where `{0,199}` of a Unicode class had compiled to 7.6 MB | 33 | 4.5 MB |
| Patterns compiled at first use | 25 | 2.3 MB |
| The first collection put off until 12 MB | 15.6 | 2.3 MB |
| `psql -V` | 6.7 | |
| An empty Go program with cgo, the floor | 4.2 | |

I expected 2.3 MB to fit under the first collection's goal of 4 MB. It does not, since that counts whole spans. A collection starts a worker for each core, which is why it costs 10 ms.
`GOMAXPROCS=2` gave little beyond that, and was left out.

Of what remains, 57% is the kernel, with 1,446 page faults in a program of 88 MB, and about 5 ms is initialisers, mostly libraries'. Only a second, smaller program for clients would remove those.
A test bounds what Tine's own initialisers allocate.

## A second reader

Tried racing runs with some killed, a killed mount process, a discard, a reset, signals, background children and commands that give up root. No write of a run that succeeded was lost. Two things were wrong, and are mended.

- A killed run counted as a tenant until its parent had waited for it and the next poll had come. So the last run could end and leave the branch owned. Parting now looks at the others, by `pidfd_open`, which tells a zombie from the living.
- A first run under `umask 077` made the directory above the tree private for good, and a command that gave up root could then use no absolute path.

A run that is killed while it mounts or unmounts can leave an empty temporary directory.
