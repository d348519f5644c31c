# Telling mounts of an edit after it

## Problem

`sendfile`, `splice` and mappings stop at the size that the kernel has, and send no request. After 12 of 12 acknowledged appends in another mount they [stopped short](bugs/sendfile-misses-that-a-file-has-just-grown.md), until the mount's next look, 50 ms later.
A recall cannot help: it comes before the write, when the size is not known, and a second write needs none.

## A lease that follows writes

A mount with open files and no lease takes a second kind, which bars nothing. Whoever has edited a file recalls those after the commit, and acknowledges the edit only once they have ended.
The mount takes its next one, looks its open files up, tells the kernel, and then gives the old one back. So every commit is either seen by that look or recalls the next lease.

| Choice | Other options |
|---|---|
| It is a lease in the shard's log, with the same holder, term and deadline as the other kind | A list in the leader's memory saves two log writes for each edit, but a new leader would acknowledge edits that nobody had heard of |
| It covers the branch, and the mount asks what changed | One for each file makes every `open` a log write. Sizes in the recall would need a second way for merges |
| Only edits of existing files, and merges, wait | Most writes make new files, which nobody can have open |
| The commit's reply says whether anyone follows | So a branch with one mount makes no further call |

A paused mount holds writers up once, until its term ends, as with any lease. It then [cannot be right](limits-of-fuse.md).

## What failed

- **Storing no bytes at the new end.** In Linux's source of early 2026, `fuse_notify_store` raises the size before it copies, so that would touch no page and wait for nothing. On 7.3 the notice succeeds and changes nothing. The mount stores the last byte instead.
- **Storing that byte in a file that the mount has open for writing.** The kernel may have put an append of its own in that place. There a helper process calls `statx`, until the kernel has kept the answer.
- **Waiting inside the commit.** A follower's questions wait for a local mount's flush, which was waiting for the follower: each `sync` took 7 s. Two default mounts that append at once wait for each other likewise.
  So mounts make a call of their own after the commit. The door does it for other clients.
- **Trusting the size after that.** If two mounts append at once, one kernel places its append by the old size, and ends a byte short: 1 run of 20 rounds in 4. `close` and `fsync` now check.

`test/files/growth_test.go` has each kind of writer, a file open for writing, a renamed one, and the two appenders.

## A second reader

Two acknowledgements of a local mount told nobody: a cut, after which `sendfile` stopped short 12 times of 12, and the end of a run that had joined the mount. Both now announce.
Pages that the mount itself had just written were right in 48 tries of 48, so that lag is known only from reading the code.

An append's median was 5.8 ms alone, 5.0 beside a mount with one open file, and 14.5 beside one with a thousand (100 appends each, one run, a busy machine).

**Storing the last byte tore reads.** The checker saw one read with 79 bytes of one version and the last of another. With three mounts overwriting the file, 2,500 reads in 2.6 million were torn so, where 0.5.0 tore none.
The byte went into a page that a reader had just filled, and stayed until the pages were dropped. Nothing can hold readers off a cached page meanwhile. So no byte is stored now, and the helper's `statx` serves for every file.
A mount process that is not root's and cannot see its mount has no helper's way in, and there growth shows only after a `read` or `fstat`.

**The helper turned errands away past 64.** With one file open in 100 mounts of one process, `sendfile` stopped short in 28 to 59 of them after each of 8 appends, and still did 300 ms later. Mounts now wait their turn.

**Three timeouts acknowledged an edit that a running mount had not passed on:** 2 s for the helper, the lease's 8 s, and 1 s while the mount was announcing an edit of its own.
The last broke a deadlock, since every commit announced, even inside a `rename` that had the helper's way locked. Now only the calls that acknowledge contents announce, and those lock no directory or page.
A mount that is still at work says so in each renewal, and its writer goes on waiting, or fails with `EIO` after a minute.
