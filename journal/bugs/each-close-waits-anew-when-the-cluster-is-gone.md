# Each `close` waited anew when the cluster was gone

**How it showed.** A program that had written many files in a default mount took a minute for each to exit.

**Found by.** The release's list of known issues.

**Cause.** Each call to a door had a minute of its own, and a process closes its files in turn.

**Fix.** Once a write has given up, the mount's calls that are under way or begin within two seconds try each door once. Each write that fails so renews that. Any answer ends it.

Counting the minute from the start of the outage was simpler. But a sandbox that had been idle would then lose its first write, in an outage that it now outwaits.

**Test.** `test/bugs/files/C-each-close-waits-anew-when-the-cluster-is-gone`. With the real minute, the first of 8 closes took 60 s and each other under 50 ms.

**Cost.** A program that ignores `EIO` and goes on writing loses more files in a long outage.
