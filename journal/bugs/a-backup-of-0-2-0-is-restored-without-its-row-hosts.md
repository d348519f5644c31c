# A backup of 0.2.0 was restored without its row hosts

**How it showed.** Each host was refused for good with "relation tine.draws does not exist", so its branches could not be read or merged.

**Found by.** The tester of the operator's tools.

**Cause.** A restored host was made to forget main before its tables were upgraded.

**Fix.** It is upgraded first, once it is known to be from the backup (`follow/enlist.go`).

**Test.** `test/bugs/operating/A-a-backup-of-0-2-0-is-restored-without-its-row-hosts`

**Cost.** None.
