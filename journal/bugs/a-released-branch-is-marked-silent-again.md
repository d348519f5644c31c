# A branch that had just been released was marked silent again

**Showed.** For up to half a second after `tine release` of a dead mount, the branch could have both marks: the loss, and the silence that the loss replaces. `tine accept-loss` is refused while the second stands.

**Found by.** Reading the tests for rare failures. A pause of a second between the release's two commits failed both tests below.

**Cause.** A release marks the loss, which clears the silence, and then removes the owner. If the roll came round in between, it found a silent owner with no mark.

**Fix.** A roll that finds its own mark gone begins that owner's six seconds again. So a release that dies half way still leaves a marked branch.

**Test.** `TestABranchIsMarkedWhileItsMountIsSilent` and `TestABranchThatIsTakenOnlyIfItsMountIsDeadIsMarkedToo`. Without that pause they meet the race only by chance.
