# One instant for a move in a local mount

A local mount lets the kernel keep names and pages for ever. At a reset or rebase its tree switches under one lock, but the kernel's caches go one notice at a time.
The notice for a name needs its directory's lock. So callers waited at the directory's `GETATTR`, and one of them could be holding that lock: a creator asks for attributes after it has locked.
After 200 ms each went on. Four programs that made files were enough for a reader to see both sides.

## Options

Only the last was built. The others were rejected by argument.

| Option | Why not |
|---|---|
| Empty the kernel first, while the old tree is served, and switch second | It deadlocks in a rebase. A held `write` has its file locked, an `unlink` waits for that with the directory locked, and the notice waits for the directory. The write can be neither refused nor dropped. In a reset, a lookup in an unlisted directory does the same, since the old branch is fenced. So it needs a fallback, which plain use would meet. |
| Begin an epoch when the wait runs out | It is sure, and takes no lock. But it detaches whatever is mounted inside the tree, in every parallel build, and needs Linux 6.16. |
| Let absent names expire, and refuse calls on removed files | Each compiler's search of its include path would ask again every second. And a thread that loses its CPU between a name and its file still gets the old one. |
| Refuse whoever may hold the lock | Chosen. It never answers wrongly, and the kernel repeats a call by path. |

Only a stuck notice refuses anybody; a slow mount just makes callers wait. A thread that has been refused once, or that `/proc` shows in `fstat` or `fchdir`, holds no lock and waits on.
A change is now refused only if its own name is false, so fewer calls use up their one repeat.

A thread in a PID namespace that the mount process cannot see has no id. Its repeat is held at the lookup of the directory instead. If the directory is where its path starts, there is no such lookup, and the call can fail with `ESTALE`. So can its `fstat` of the directory.

Ten rebases each replaced a file in two directories, while six threads made files there and four read, each every 2 ms. One run of each, at a load near 90:

| | 0.6.0 | Now |
|---|---|---|
| Callers that the process can see | 18 mixed reads | None, and no error |
| Callers that it cannot | 16 mixed reads, and 22 failures of those that made files | No mixed read. 33 failed `openat`s from the directory, and 42 failed `fstat`s of it |

## Pages

Open files and mappings pass no directory. So all old pages are dropped before anything new is shown, and reads of changed files wait.

A waiting read has pages locked, which its file's notice needs. Answering it with new contents breaks the instant. Answering with the old and sending the notice again would not end under a reader that streams.
So notices go round the ranges of waiting reads, and only a read that comes during a notice is given the old contents. The journal keeps those for an heir.

## A wrong guess

I expected a notice for a name that is still being looked up to miss it. With the reply held for 3 s, the reset waited for it on Linux 7.3. It was the notice for attributes that [missed](bugs/a-file-that-is-looked-up-at-a-reset-keeps-its-old-size.md).
