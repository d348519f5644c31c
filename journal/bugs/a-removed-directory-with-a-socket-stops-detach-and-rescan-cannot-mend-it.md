# A removed directory with a socket in it stopped detach, and a rescan could not mend that

**How it showed.** Detach said that the directory was changed outside Tine, and asked for a rescan, which found nothing.

**Found by.** The tester of the operator's tools.

**Cause.** Any directory that was not empty counted as changed, and a rescan does not see pipes, sockets or devices.

**Fix.** Write-back names the entry that is in the way.

**Test.** `test/bugs/operating/D-a-removed-directory-with-a-socket-stops-detach-and-rescan-cannot-mend-it`

**Cost.** The operator removes it by hand, since Tine deletes nothing that it cannot keep.
