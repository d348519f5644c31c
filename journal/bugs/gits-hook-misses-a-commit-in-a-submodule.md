# Git's hook missed a commit in a submodule

**How it showed.** With git 2.35, the outer `git status` was clean after a commit that changed no file in a submodule.

**Found by.** An independent test of the mounts (a model's).

**Cause.** Such a commit writes only under `.git/modules`, which the hook leaves out.

**Fix.** The hook always names every submodule.

**Test.** `TestGitIsToldOfACommitInASubmodule`. With git 2.35.3 it showed the wrong status before the fix, and passed after.

**Cost.** One `git config` at each call of the hook, in a repository that has `.gitmodules`.
