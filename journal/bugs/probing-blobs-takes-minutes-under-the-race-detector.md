# Probing blobs took over a minute on a busy machine

**Showed.** `TestDeletedBlobsThatComeBackGoAgain` gave up after a minute in two of three full runs, under the race detector and beside its package's other tests. Alone it takes 7 s.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** A probe looked each unsealed blob up in the table of spent uploads, several times a round. Those lookups were most of the test's time, and are about ten times slower beside the other tests.

**Fix.** A probe looks once whether that table has anything. Beside the same tests it then took 5 s, twice, against 74 s.

**Test.** `TestDeletedBlobsThatComeBackGoAgain`, unchanged.

**Cost.** None.

**Not done, or wrong at first.** The first failure was put down to load, and the second to a new test of large merges in the same package. It failed without that test too, and passed beside it alone. Why the lookups slow down so much was not traced.
