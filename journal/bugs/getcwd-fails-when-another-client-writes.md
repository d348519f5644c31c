# `getcwd` failed when another client wrote

**Showed.** After each recall it failed with `ENOENT` for a moment, and open files became "(deleted)" in `/proc`.

**Cause.** A recall began a new epoch, on which the kernel drops each entry before it looks the name up again.

**Fix.** The mount records the names that it gives out, and at a recall expires them one by one, keeping the entries of directories and open files (`mount/dentry.go`). Such an entry is afterwards renewed for only 20 ms at a time, since a notice can overtake a renewal.

**Test.** `test/bugs/files/B-getcwd-fails-when-another-client-writes`

**Cost.** A notice for each name at a recall, up to 40 ms more for one, and about 70 bytes a name.

**What is left, or did not work.** The epoch remains where there is no time or the notices are held up: a lease lost in a pause or a failure, a refused commit, a rename or a stalled commit during the recall, a scan's scout still out, or over 262,144 names.
