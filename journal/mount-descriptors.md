# One descriptor for a mount

## Problem

A mount held three of the shared process's descriptors: its device, an epoll of its own, and a connection whose end meant
that `tine run` had died. Under a limit of 20,000, a burst of 8,192 stopped at 6,661. The next caller then waited
in the socket's backlog for as long as the others lasted, because the process could not even accept it.

## Choice

| Was | Is | Costs |
|---|---|---|
| An epoll for each mount | One for the process, which still reports a device only when asked | A goroutine hand-off when an idle mount wakes: 5% of its CPU. Devices have since [moved to Go's poller](mount-cpu.md) |
| A connection for each caller | `kill(pid, 0)` four times a second. A pidfd is a descriptor too | A dead caller's mount stays until it is reaped, and for good if its pid is in a namespace that the process cannot see |

The process counts its mounts, and refuses one while it still has descriptors to say so. Arrivals hold two each, so at most
256 are let in at once. If open files use up the reserve too, it closes a spare descriptor to accept the caller and refuse it.

`go test -tags faults ./test/files -run '^$' -bench BurstOfMounts -benchtime 1x` mounts 8,192 forks at once and reads a file in each.
One run took 4.0 s and 8,207 descriptors, on 32 cores at a load of about 60.

## Torn appends

Lines appended from two mounts tore. The mount did commit each request at the true end of the file. But a buffered write that
ends in a page which the kernel has not read comes as two requests, and another thread's `close` could commit between them.
Descriptors with `O_APPEND` now use direct I/O, where a write is one request up to the 1 MiB that FUSE allows.

That left larger writes, and `O_APPEND` set by `fcntl`. No request says that more of its `write` is to come, but the kernel cuts in few places:
at the largest size, and in the page cache after a partial page. The largest size is now 1,044,480 bytes, which no program picks, and a draft that
ends in such a place is not committed until the next piece, the writer's own `close` or `fsync`, or five seconds. Two cuts leave no trace: direct I/O
after 256 pages of a `writev`'s small buffers, and the page cache where the caller's memory has to be paged in.

Those two need the end of the call itself, and the kernel sends nothing there. What was weighed:

| Sign that a call has ended | Why not, or why |
|---|---|
| Taking the inode's lock, which the call holds | The only notice that takes a file's lock also takes its directory's and drops its name. A system call would have the process use its own mount |
| A `close` of the same descriptor | Processes share descriptors, as under `make -j >> log` |
| The writer's own `close` alone | A goroutine often closes on another thread than it wrote on, and would wait five seconds |
| `syscw` in `/proc/TID/task/TID/io`, which counts a thread's finished writes | Chosen. It is exact, and also tells a sequel from the same thread's next call |

Any direct piece of 256 bytes or more, and any cached one, now has its call's number noted, at the cost of reading that file. A thread that cannot be seen there
is taken to have finished after 250 ms of silence.
