# A free port was still held by a starting child

**How it showed.** `TestBurstsOfFaults` failed once, because a server could not listen on the port that it had just been given.

**Found by.** A full run of the tests.

**Cause.** A port is tried by listening on it. A child process that starts just then holds that socket until it has run its program. The new test failed in five runs of five; that this was what the first failure met is inferred.

**Fix.** No child starts during the try.

**Test.** `TestAnAddressIsFreeWhileOtherProcessesStart`

**Cost.** None.
