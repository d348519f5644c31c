# A direct read into a mapping was lost when another program opened the file

**How it showed.** One program filled a mapping by an `O_DIRECT` read from a disk, and another only opened the file with `O_RDWR`. Pages were lost, though every call succeeded. No release had this.

**Found by.** An independent reading of [the twins](../what-a-dirty-page-writes.md) (a model's).

**Cause.** Each such open dropped the file's pages, so that none would lack a twin. The kernel drops a page even if a read has pinned it, and the disk then fills a page that is no longer the file's.

**Fix.** The mount drops the pages itself, before it answers the first such open. Others wait for that. Leaving the drop to the first opener's kernel would let a second store to a page before it had gone.
With no lease, an open of such a file asks whether it has changed, where it used to drop the pages.
Pages are still dropped for other reasons, which lose such a read too: see the [known issues](../../docs/known-issues.md).

**Tests.** `TestAnOpenLeavesAMappingItsPages` and `test/bugs/files/A-a-direct-read-into-a-mapping-is-lost-if-another-program-opens-the-file`

**Cost.** A notice, which also voids the attributes, at the first such open of a file that has been opened before.
