# Usage called a rollout clean although Tine had refused its calls

**How it showed.** `aws s3 mb` and a public ACL failed in a fork, and `usage` said `clean`. So did a mount's limits on attributes, links and sizes.

**Found by.** An independent trial on real applications (a model's).

**Cause.** Each door listed the errors that count. A refusal with any other code passed for the program's own.

**Fix.** The S3 door now lists the errors that S3 would give too, and counts all others. A mount judges each reply as it goes to the kernel, so one that a file system refuses without an error value counts too.
`cp -a` sets an ACL on every file and falls back to `chmod`, which would have left no rollout clean. An ACL that only restates a mode therefore does not count.

**Test.** `TestEachRefusalOfTheS3DoorIsCounted` and `TestEachRefusalOfAMountIsCounted`.
