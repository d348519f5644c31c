# `make test` failed the cases that run `make`

**How it showed.** They passed by themselves, and under `make test` compared output that began "Entering directory".

**Found by.** A full run of the tests.

**Cause.** The outer `make`'s variables reached the inner one.

**Fix.** `test/bugs/run` unsets them, as `scripts/test` does. No case changed.

**Test.** `make test-bugs CASES='files/B-*make*'`, from within another `make`

**Cost.** None.
