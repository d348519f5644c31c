# A dry run passed a merge that was too large to land

- **Seen.** The dry run found nothing wrong, and the merge was refused for its size.
- **Cause.** The size was checked only on the way to the shard's log, which a dry run never reaches.
- **Fix.** A dry run with no conflicts makes the same check.
- **Test.** `test/bugs/scale/D-dry-run-passes-a-merge-that-is-too-large-to-land`
- **Cost.** None.

**Found by.** The search of 0.4.0 that made the list of known bugs.
