# Detach discarded the snapshot that a rescan kept

**How it showed.** The snapshot was the only copy of an acknowledged write, and went without `--discard`.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A dry run of merging a snapshot of main into main is always empty.

**Fix.** Main is also compared with each snapshot. Anything but additions stops the detach.

**Test.** `test/bugs/operating/A-detach-discards-the-snapshot-that-rescan-kept`

**Cost.** Old snapshots now need `--discard`, or a discard of their own.
