# `usage` missed refused files, and uploads that timed out

**Found by** an independent test (a model's). Both rollouts were called clean.

**Causes.** The file door counted the codes on a list, and left the rest to a mount's complaint. Python's `files` and `tine sync` have no mount, so `read_only` and `not_permitted` went uncounted.
The S3 door counted nothing for a request whose context had ended, and its own deadline ends that.

**Fix.** The file door, like the S3 door, lists the errors that are a program's own, and counts every other. `RequestTimeout` always counts, also for a download.

**Tests.** `operating/B-usage-calls-a-rollout-clean-whose-file-writes-were-refused-without-a-mount` and `operating/B-usage-calls-a-rollout-clean-whose-upload-timed-out`.
