# A mapping of the last page zeroed appends

**Showed.** While a program stored to a file's first byte through a mapping, synced appends to that page became zeros: 2 of 221 from the same mount, with another client writing elsewhere.
From a second mount it was 44 of 105, and 51 of 128 after `ftruncate`, if the storing program also called `fstat`.

**Found by.** Killing mount processes under dirty mappings. It needed no kill, and 0.5.0 has it too.

**Cause.** The kernel writes a dirty page whole, up to the size that it knows at that moment (`fuse_send_writepage`). A trace of the requests showed two ways to a wrong page.

- `fuse_fill_write_pages` copies a write into the page and unlocks it before the request is sent. The append then waited in the mount, about 10 ms, for the commit of the mapping's draft.
  If the page was dropped meanwhile, the mount answered the next fault without the append.
- Past the size that the kernel knows, the page has zeros, even if the mount gave it more. When the kernel learns of another client's growth, it raises the size first, and then writes the page in order to drop it.

**Fix.** `sharedfs/padding.go`. A read for the page cache includes the write that is waiting. And the mount notes where a page's padding begins, and leaves trailing zeros past that out of the page's write.
Zeros that a program stores over bytes that it can see are kept.

**Tried.**

| Change | Zeros, same mount | Zeros, second mount |
|---|---|---|
| None | 2 of 221 | 44 of 105 |
| Padding begins where the read ended, and write-only descriptors bypass the page cache | 0 of 262 | 54 of 127 |
| Padding begins no later than a page's write ended, and no bypass | 3 of 467 | 0 of 247 |
| Nor later than the size that the kernel was told, and reads include the waiting write | 0 of 3,380 | 0 of 313 |

The bypass was dropped: it leaves out `O_RDWR` and `O_DSYNC`, and would refuse every append of 256 bytes or more with `RWF_DSYNC`.

**Test.** `test/bugs/files/A-a-mapping-of-the-last-page-zeroes-appends-while-another-mount-writes`

**Left.**

- If two mounts append at once, a kernel puts its bytes where the other's landed, and a dirty page writes them there: `test/bugs/files/A-a-mapping-of-the-last-page-spoils-appends-of-two-mounts-at-once`.
  The likely fix is to keep a copy of the last page as the kernel has it, and to write only the bytes that differ.
- By the kernel's source, and not seen: a page can be dropped and read again between the copy and the sending of its request. The requests then look like an ordinary read and write. `FUSE_NOTIFY_RETRIEVE` could tell.
- Where the padding begins is not in the mount's journal, so a process that takes over does not know it for pages that are dirty just then.
- A Linux patch, "fuse: update i_size before unlocking the EOF folio in write-through writes", says that from 6.17 a page's writeback can zero an append in the request itself. No request arrived so on 7.3.
