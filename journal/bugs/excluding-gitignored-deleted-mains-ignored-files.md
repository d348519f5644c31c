# `--exclude gitignored` deleted main's ignored files

**How it showed.** A fork renamed a directory that held `.env`, or removed one that ignores itself. Main lost those files, of which git has no copy.

**Found by.** An independent test of landings (a model's).

**Cause.** Patterns were read only from the source, where they had gone too. And nothing counted as ignored in a directory that was removed.

**Fix.** A removal is judged by the base's patterns too, and a directory stays if it holds only such files (`merge/ignored.go`).

**Test.** `test/bugs/merges/A-excluding-gitignored-*`, `TestLeavingOutWhatGitIgnoresRemovesNoneOfIt`

**Cost.** Such a directory stays on main, as after a pull.
