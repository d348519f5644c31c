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

A local mount drops pages far less often, since no other client writes its branch.
