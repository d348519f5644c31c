# A mapping of the last page zeroed appends

[One rule for every page](../what-a-dirty-page-writes.md) has since replaced this fix.

**Showed.** While a program stored to a file's first byte through a mapping, synced appends to that page became zeros: 2 of 221 from the same mount, with another client writing elsewhere.
From a second mount it was 44 of 105, and 51 of 128 after `ftruncate`, if the storing program also called `fstat`. With two mounts appending at once, one's bytes replaced the other's in most runs.

**Found by.** Killing mount processes under dirty mappings. It needed no kill, and 0.5.0 has it too. The first fix left a race that was known from the kernel's source, and its own case then failed once in CI.
Sixty more runs did not show it. A write whose last byte is mapped from a paused mount stalls in that window, and loses every time.

**Cause.** The kernel writes a dirty page whole, up to the size that it knows at that moment (`fuse_send_writepage`). The page can differ from the file where nothing was stored:

1. Past the size that the kernel knows, it has zeros, even if the mount gave it more, since writeback clears that part. When the kernel learns of another client's growth, it raises the size first, and then writes the page in order to drop it.
   A write past the known end leaves such zeros too.
2. It has an append where the kernel took the end to be, though another client's landed there.
3. It may lack a write. `fuse_fill_write_pages` copies that into the page and unlocks it, and `fuse_send_write_pages` then waits for the page's writeback. A recall waits for the same writeback, and drops the page.
   The next fault can be answered before the write's request is sent, or while it waits in the mount.
4. It may lack a write that bypassed the page cache, if it was read between the kernel's dropping it and that request.

**Fix.** `sharedfs/contents.go` and `endpage.go`. For the last pages of a file, the mount notes where the settled bytes end: those that are committed in their place, and lie within the kernel's size, less any trailing zeros.
Past that it keeps what the kernel holds, byte by byte, from each read that it answers and each write that it is sent. Of a page's writeback, it writes the settled bytes and those that differ.

| The page | Why nothing is lost |
|---|---|
| Has zeros past the kernel's size (1) | Those bytes are noted as "this value, or zero". Neither is written. |
| Has a misplaced append (2) | The bytes are noted where the kernel put them, so they do not differ. |
| Was read while the write waited in the mount (3) | The read includes that write. |
| Was read before the write arrived (3) | The inode's lock allows one write at a time, so such a read came after the last write's reply. After any such read, the write's bytes are noted as "this value, or zero". |
| Lacks a write that bypassed it (4) | That write has no page locked, so both kinds of mount drop the pages before they answer it, and put its bytes in any page that is written meanwhile. |

No row depends on timing. The fourth would lose a zero that a program stores over its new bytes, so the page is dropped before the write is answered, and the next fault gets an exact one.
The write may have the page locked, which its request does not say. So the mount waits until the notice has returned or its thread is asleep in the kernel.
Then either the notice holds the page, or the write holds one that must be read before use, or a third thread holds it for a moment. Only in the last case can a program's fault come first, and only a zero over those very bytes is then lost.

A local mount is its branch's only writer, and has no recalls, so only 4 arose there. (It does drop pages for a reset or a rebase, and for a sync if it cannot reach its own mount.)

**Tried.**

| Change | Zeros, same mount | Zeros, second mount | Runs in which two appenders lost bytes |
|---|---|---|---|
| None | 2 of 221 | 44 of 105 | |
| Leave out trailing zeros past where the read ended, and write-only descriptors bypass the page cache | 0 of 262 | 54 of 127 | |
| Nor past where a page's write ended, and no bypass | 3 of 467 | 0 of 247 | |
| Nor past the size that the kernel was told, and reads include the waiting write | 0 of 3,380, and then one | 0 of 313 | Most |
| Keep the bytes past the settled ones | | | 15 of 20 |
| And an append unsettles its place: the kernel chooses that, asks about capabilities, and may learn a new size before it copies | 0 of 168,000 | 3 of 21,000 | 0 of 25 |

Cause 4 undid 156 of 3,000 overwrites in a local mount and 170 in a default one, and none after the fix.

- A bypass for all writers would refuse every append of 256 bytes or more with `RWF_DSYNC`, and has cause 4.
- `FUSE_NOTIFY_RETRIEVE` cannot say whether a page has an append. It stops at the kernel's size, which rises only with the reply.
- Dropping the page before the write enters the draft would leave a notice that cannot be killed asleep for a whole commit. Waiting for the drop afterwards deadlocks, since the page's writeback waits for the append to end.

**Tests.** In `test/bugs/files`: `A-a-mapping-undoes-a-write-that-stalls`, `A-a-dirty-last-page-spoils-what-another-mount-has-appended` and `A-a-mapping-of-the-last-page-zeroes-appends-while-another-mount-writes`.
`TestAnHeirKnowsWhereADirtyPageWasPadded`.

**Left.** In each of these, the requests are the same as if a program had stored the wrong bytes.

- Another client's appends can still be lost while a program keeps storing, which is why two racing cases are open.
  `fuse_change_attributes` sets the size, and clears the page past it after letting go of the lock. If that thread stalls until the file has grown again, it clears bytes of a new page.
  Writeback does the same if the kernel has ignored the reply that told it the size, and takes the next before it sends the page. The one loss that was traced fits this.
  And a page can be written with a misplaced append in it before that append's own request.
- Settled bytes are written as they come, so a page that lacks an overwrite undoes it: `A-a-mapping-undoes-an-overwrite-that-stalls`. This can be mended, at a price.
  The kernel does not say which files are mapped, so it takes a copy of every page that is read from a file with a writer, and a dropped page after many ordinary writes.
- The mount's journal has only where a page's last sure byte is. If the process dies while a dirty page has a misplaced append, or a gap before a write, the next one writes those.
- A page with more than 64 separate changes has the rest written as one piece.
- A Linux patch, "fuse: update i_size before unlocking the EOF folio in write-through writes", says that from 6.17 a page's writeback can zero an append in the request itself, which no mount could mend.
  On 7.3, writeback leaves the page alone while a write extends the file: tried with that write's reply held back.

**A second reader** compared 744 files with a plain directory's, each after up to 60 random stores, writes, appends, truncations and holes, of three byte values so that old ones recur.
Some had a second mount writing in turn, and the mount process was killed 45 times. None differed. SQLite in WAL mode with `mmap_size`, git and two linkers were right too.
