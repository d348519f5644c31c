# Renamed statistics lost their target and comment

**Showed.** A merge of `ALTER STATISTICS … RENAME` left them with neither.

**Found by.** An independent test (a model's).

**Cause.** A merge drops statistics and makes them again, from a description that lacked both.

**Fix.** A table's description has them, each as a piece that rests on its statistics.

**Test.** `test/bugs/rights/B-extended-statistics-lose-their-target-and-comment-when-they-are-renamed`.

**Cost.** A fork from before the upgrade still loses them.
