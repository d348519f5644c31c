# `getcwd` failed when another client wrote

**Showed.** After each recall it failed with `ENOENT` for a moment, and open files became "(deleted)" in `/proc`.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A recall began a new epoch, on which the kernel drops each entry before it looks the name up again.

**Fix.** The mount records the names that it gives out, and at a recall expires them one by one, keeping the entries of directories and open files (`mount/sharedfs/dentry.go`). Such an entry is afterwards renewed for only 20 ms at a time, since a notice can overtake a renewal.

**Test.** `test/bugs/files/B-getcwd-fails-when-another-client-writes`

**Cost.** A notice for each name at a recall, up to 40 ms more for one, and about 70 bytes a name.

**What is left, or did not work.** The epoch remains where there is no time or the notices are held up: a lease lost in a pause or a failure, a refused commit, a rename or a stalled commit during the recall, a scan's scout still out, or over 262,144 names.

At first each notice waited for a lookup in its directory, and with four busy readers a recall of 20,000 names took 2 to 3 s. Readers now wait a moment at that directory's guard, and it took 0.12 to 0.2 s.
The checker then found a deadlock: notices took turns in `os.File.Write`, and one waited for a rename whose GETATTR had to send another. They no longer take turns (`TestANoticeThatWaitsHoldsUpNoOther`).
I feared that a kill during such a wait would leave the process for ever. In ten tries on Linux 7.3 it did not; no other kernel was tried.

**Tried afterwards.** 830 random writes, renames, links and removals in two default mounts, or a local one and a default one, beside readers that kept files open, each compared in the other mount with a plain directory. None differed.
