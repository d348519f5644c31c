# A fresh build took what an engineer kept there

**How it showed.** An engineer kept results in an ignored `build/`. A winner removed that directory and built again, and its merge took the results with no conflict.

**Found by.** An independent test (a model's).

**Cause.** Every removal landed from a directory with a build's name, if the source had also written in it.

**Fix.** What somebody has written on main stays, and is listed as kept. What merges brought goes, as do object files and the files of a package that has been replaced. See [the design](../uncommitted-work.md#ignored-files).

**Cost.** What an engineer has built, and a winner's build no longer makes, stays until it is cleaned on main.

**Test.** `test/bugs/merges/A-a-winner-that-builds-afresh-*`; the shapes `kept-in-a-build`, `kept-among-packages`, `packages` and `programs` in `test/combine`.
The shapes `rebuilt` and `programs` had required that a file of unknown origin goes, which was this bug. They now use an object file and pip's record.
