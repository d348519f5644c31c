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

## No FUSE file system with a page cache can prevent it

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

This proves it for the kind, and not for each trigger. Another client's write to some *other* file need not drop pages, as the first option showed, but a write that changes this one's size or time must (`fuse_change_attributes`).

A local mount drops pages far less often, since no other client writes its branch.
