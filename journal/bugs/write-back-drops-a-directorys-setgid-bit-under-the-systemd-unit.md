# Write-back dropped a directory's setgid bit

**How it showed.** Under the shipped unit a renamed directory lost it, and nothing was reported.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The kernel clears it silently for a process that is not in the group and lacks `CAP_FSETID`.

**Fix.** The unit has that capability, and write-back checks the mode and marks the path.

**Test.** `test/bugs/operating/D-write-back-drops-a-directorys-setgid-bit-under-the-systemd-unit`

**Cost.** One more capability.
