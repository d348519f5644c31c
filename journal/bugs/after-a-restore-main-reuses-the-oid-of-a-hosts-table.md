# After a restore, main reused the OID of a table on a row host

**How it showed.** Main's server was backed up before the host. After the restore a fork's table and a new one of main's had the same OID, and the merge reported a conflict between them.

**Found by.** The tester of the operator's tools.

**Cause.** A restore moved main's sequences past the blocks that it had lent, but not its counter of OIDs.

**Fix.** It uses up OIDs to the end of the host's last block.

**Test.** `test/bugs/operating/D-after-a-restore-main-reuses-the-oid-of-a-hosts-table`

**Cost.** A loop over the OIDs that main used between the two backups. A gap of over 2^28 is taken for a wraparound, and left.
