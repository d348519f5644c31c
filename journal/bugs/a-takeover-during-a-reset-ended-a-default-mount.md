# A takeover during a reset ended a default mount

**How it showed.** The mount process ended with a commit under way, and the branch was reset before its heir had sent that again. Every call then failed with `ENOTCONN`, and the mount's other unsent writes were lost.

**Found by.** `TestAMountThatIsBeingReadFollowsAReset`, once in a full run of the tests.

**Cause.** A reset drops the drafts that no commit has. The journal does not say which those are, so the heir dropped the commit's own, and then looked for it.

**Fix.** The heir marks them before it calls any door, and drops them itself if the commit is refused (`sharedfs/resume.go`).

**Test.** `TestAMountIsTakenOverWithACommitThatAResetHasOvertaken`

**Cost.** None.
