# Excluded work landed if the target already had what its courier gave back

**Showed.** A courier took main and gave it back, while the target took main and kept it. The courier then brought main's later work, which the target left out. Main's next merge landed that work's object and its row with a key. No release had this.

**Found by.** An independent test of recent fixes (a model's).

**Cause.** The courier's receipt was passed on with its floor below what it had given back, though the target had been offered that. So the target's floor did not rise, and there was no [gap](work-that-was-left-out-was-offered-again-beyond-a-gap.md) to say why.

**Fix.** The floor is held down only by what the target has yet to be offered. Work that it has picked with `--since` is not offered, so that still counts as a gap.

**Test.** `B-excluded-work-lands-if-the-target-already-had-what-its-courier-gave-back`, `B-excluded-work-lands-if-the-target-had-picked-what-its-courier-gave-back`.

**Cost.** None.

**Since 0.7.0** a branch [cannot revert others' work](../reverts-in-branches.md), and the tests that did so are retired.
