# Direct reads into mappings

**Problem.** In a default mount, an `O_DIRECT` read into a shared mapping is lost if the file's pages are dropped meanwhile: `A-a-direct-read-into-a-mapping-is-lost-if-another-client-writes`.

Such a read pins the pages, and the disk fills them later. `folio_unmap_invalidate` (`mm/truncate.c`) unmaps a page, has it written and removes it, whoever has it pinned.

## Why no rule is sure

A page that is cached is pinned with no request. When it is dropped it arrives dirty and unchanged, just as one does to which a program has stored the same bytes. So the mount cannot tell that a read is under way, before the drop or after it.

Nor can it do without drops. `fuse_change_attributes` drops all pages at a new size or time. The flag that turns that off for times also stops `read` from checking attributes, which is what keeps a paused mount from stale answers.

## Options

| Option | Outcome |
|---|---|
| Keep a mappable file's pages at a recall, and drop them only when its contents have changed | **Built, and not kept.** The case passed. With a `stat` of the file in the reader's mount it lost 36 pages. And every mapping would show a merge or reset later than names do. |
| Hold the reply to the page's write until the read has ended | Not built. The page is locked meanwhile, and the read needs that lock to mark it dirty. |
| Seek a thread that is in a direct read, in `/proc`, before each drop | Not built. One can begin just after the look, and `io_uring` has no thread. |
| Keep dropped pages in a pipe, and compare them with their twins later | Not built. The program would read the wrong bytes until then, and nothing says when a pin has ended. |
| Fail the next `msync` if `/proc` shows a direct read while a page is being dropped | Not built. It would miss AIO, `io_uring` and every sandbox, and cost a search of threads for each dirty page. |
| `FOPEN_PASSTHROUGH`, under which the pages are a local file's | Not built. It needs `CAP_SYS_ADMIN` and all the bytes on a local disk before `open` returns. Writes then reach the mount by no request, so it could order none against another client's. |

## An argument that no FUSE file system can prevent it

**Its fourth step is wrong**, as [a reader showed](#what-an-independent-reader-found).

1. `fuse_do_setattr` (`fs/fuse/dir.c`) ends every truncation that changes the size, even a growth, with `invalidate_inode_pages2` of the whole file. No flag of `INIT` or `OPEN` turns that off.
2. That removes a page whatever its count of references: `folio_unmap_invalidate` tests only that it is clean. Reclaim's `mapping_evict_folio` does test the count, but no notice or reply leads there.
3. A pin makes no request. `fuse_page_mkwrite` asks nothing, and `pin_user_pages` of a page that is mapped for writing calls no file system. Nor does its release.
4. So take two histories: a program has stored to each page the bytes that it had, or has begun a direct read into them, which the disk has yet to serve. Then another grows the file. The mount gets the same requests in both.
   In the first it must answer, or no mapped file could grow. In the second its answer loses the read. Waiting does not tell them apart, since a disk may take any time.

The case's program was run with a neighbour that grows the file by `ftruncate`, and no other client. These are the pages lost of 4,096, in eight tries on Linux 7.3:

| File system | The neighbour only looks | It grows the file |
|---|---|---|
| The machine's own disk | 0 | 0 |
| go-fuse's loopback, with no Tine, and with passthrough | 0 | 0 |
| The same without passthrough | 0 | 0 to 88, and some in six tries |
| A local mount | 0 | 11 to 93 |

This was taken to prove it for the kind, and not for each trigger. Another client's write to some *other* file need not drop pages, as the first option showed, but a write that changes this one's size or time must (`fuse_change_attributes`).

A local mount drops pages far less often, since no other client writes its branch.

## What an independent reader found

An independent reader (a model) checked the argument. **It has not been shown that no fix is possible.** The case stays open because one attempt fell short, and a whole fix is a redesign that nobody has built.

It read `fs/fuse/dir.c` at Linux's commit `b2128290`, and `file.c` and `notify.c` at `637315cb`. Of `inode.c` it saw excerpts, and of `mm/truncate.c` only an old version and later patches.

| Step | Verdict |
|---|---|
| 1 | True only if the reply's size differs from the kernel's. `fuse_do_setattr` reads that size *after* the reply has come. |
| 2 | Holds for the drop. The remark on reclaim was not checked. |
| 3 | Holds: `fuse_page_mkwrite` only waits for a write that is under way. |
| 4 | **False.** The mount can answer without a drop, in both histories. |

`FUSE_NOTIFY_STORE` raises the kernel's size, and writes into the pages that are there (`fuse_notify_store`). So a mount can store one zero at the new end, and then answer the growth, which finds the size unchanged.
The reader tried that with a FUSE server of one file, with no Tine, and the case's read beside a neighbour that grows the file. These are eight tries of each on Linux 7.3:

| Before the reply | Pages lost of 4,096 | `READ` requests for cached pages after one growth |
|---|---|---|
| Nothing | 34 to 160 in seven tries, and 0 in one | 65 |
| A store of one byte | 0, beside 8 to 13 growths in each | 0 |

The argument also proves less than the case needs. The case truncates nothing during its read: the other client only sets the file's times, and the first option above passed it.

By reading, and not tried:

- Another client's bytes, and its growth, could arrive by the same notice. A program's unsent stores to those bytes would have to be settled first.
- `fuse_change_attributes` drops nothing for a new time without `FUSE_AUTO_INVAL_DATA`, nor for a new size with `FUSE_EXPLICIT_INVAL_DATA`, bar the pages that are cut off. A local mount has the second flag.
  A default mount needs the first for its checks in `read` (`fuse_cache_read_iter`). But a reply to `SETATTR` sets times with no drop, so it might set them through its own mount point.
- No way was found for a default mount to shrink a file without a drop. Only that trigger may be past mending.
- A refusal exists, and is too wide. With `FOPEN_DIRECT_IO`, and without `FUSE_DIRECT_IO_ALLOW_MMAP`, every shared mapping fails with `ENODEV` (`fuse_file_mmap`). SQLite's WAL mode needs one.
