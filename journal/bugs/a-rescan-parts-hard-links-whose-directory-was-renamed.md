# A rescan parted hard links whose directory had been renamed

**Showed.** Two names of one file had been written back. The directory of one was renamed outside Tine. After a rescan they were two files in main, so a write to one did not show in the other.

**Found by.** The tester of the operator's tools.

**Cause.** A new name is joined to its file through a record in the ledger, which only adoption made. A file that write-back had made or replaced had none. Renaming a file moves its tag, so all its names are adopted again, but renaming a directory does not.

**Fix.** A rescan first makes that record for each file that only some of its names still hold (`noteMoved` in `attach/links.go`). Write-back could keep it instead, but would have to pass it on whenever its name was removed.

**Test.** `TestRescanKeepsWrittenLinksInARenamedDirectory`, and the script of this name in `test/bugs/operating`.

**Cost.** A rescan reads the tree's ledger once more, and looks once more at each name of a file that has several.

**Tried afterwards.** Nine kinds of outside change in one rescan: two to four names, both directories renamed, one removed, the file also written, and the old name reused for a directory, a file or a symbolic link. Main matched the real tree, link counts included, before and after a write to each file.
