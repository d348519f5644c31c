# A rescan's dry run listed write-back's own writes

**Showed.** While a renamed directory was being written back, `tine rescan --dry-run` listed its paths as changed outside Tine.

**Found by.** An independent test (a model's).

**Cause.** A rescan looks again at a path on which write-back has been at work since its records were read. It did so only as it committed, which a dry run does not.

**Fix.** Both make that check.

**Cost.** A dry run waits for such a path, as a rescan does.

**Test.** `test/bugs/operating/B-a-rescans-dry-run-lists-write-backs-own-writes-as-outside-changes`.
