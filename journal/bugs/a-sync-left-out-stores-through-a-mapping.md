# A sync left out stores through a mapping

**How it showed.** A program kept a file mapped across a sync, stored to it again, and closed it. No later sync sent that.

**Found by.** Independent tests of the clients and of the design (a model's).

**Cause.** A file whose times were as before was not read. A store to a page that is dirty already sets no time.

**Fix.** Times are trusted only on ext4, XFS and Btrfs, and only if the kernel granted a read lease when the file was last read, which shows that nobody had it open for writing. Syncing each file first was rejected: on tmpfs it protects no page, and it costs a disk flush for each new file.

**Test.** `test/bugs/files/A-a-sync-leaves-out-what-was-stored-through-a-mapping` and `A-a-checkouts-sync-succeeds-without-what-was-stored-through-a-mapping`.

**Cost.** On other file systems, overlays and tmpfs among them, each sync reads the whole checkout, sixteen files at a time. So does the first after an upgrade.
