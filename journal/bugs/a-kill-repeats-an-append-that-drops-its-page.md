# A kill of the mount process repeated an append

**Showed.** `TestKilledMountsMatchADirectory` failed 3 times of 10 in a default mount, with a file that was too long. No release had the fault.

**Found by.** Running that test on the [fix for a mapping's last page](a-mapping-of-the-last-page-zeroes-appends.md).

**Cause.** That fix lets go of the lock after a write, to drop a page. The journal then had the append and no note of its request, so the next process made it again.

**Fix.** Each append is noted before the lock can be let go, as in a local mount. 16 seeds of 16 then passed.

**Test.** `TestKilledMountsMatchADirectory`, whose kills meet that step by chance.
