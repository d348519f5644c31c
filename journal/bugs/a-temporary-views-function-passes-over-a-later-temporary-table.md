# A temporary view's function passes over a later temporary table

**Showed.** A temporary view called a function that counts `orders`, and the session then made a temporary `orders`. In a fork the view counted the real table, and on main the temporary one. A permanent view was right.

**Found by.** Whoever fixed the branches' SQL, by reading. The tester of the known issues made it happen.

**Cause.** The view's functions keep to [the temporary tables](a-function-passes-over-the-sessions-temporary-table-and-writes-the-real-one.md) that there were when it was made.

**Fix.** A refusal. The session notes the path and the hiding tables with which a temporary view was made. A statement that reads the view fails with `0A000` if a word of its functions now names something else. Making the view again mends it.

**A read from a function.** It gave the same wrong count. Such a view is now refused too if a function that the statement may come to call has its name as a word, or that of a view over it:
`test/bugs/sql/B-a-temporary-view-that-a-function-reads-passes-over-a-later-temporary-table`.

**Not covered.** By reading: a read from a `DO` block or a trigger, by a name that is put together at run time, or under a function's own search path.

**Cost.** Such a read is refused, where main runs it.

**Test.** The script of this name in `test/bugs/sql`. It asked for main's answer, and now takes the refusal too.

**Tried afterwards.** Ordinary use of temporary views, triggers and indexes matched main. [A view over the view](a-temporary-view-over-another-passes-over-a-later-temporary-table.md) was missed, and a `WITH` query that has the name of such a view is refused needlessly.

**Tried afterwards.** A function's read of the view ran while nothing had changed, and once the view was made again. After a change of path it was refused, where it had counted wrongly. So were three calls that had been right: of a function with a variable of the view's name, one that only drops the view, and one that sets the path that the view was made with. Under a function's own other path the count is still wrong.

**Open cases.** `test/bugs/sql/D-a-function-cannot-read-a-temporary-view-once-a-temporary-table-hides-its-functions-table` and `test/bugs/sql/D-a-with-query-named-like-an-outdated-temporary-view-is-refused`.

The tester of that refusal added two more, for which there was no time: `test/bugs/sql/B-a-temporary-view-misses-the-search-path-of-a-function-that-reads-it`, which is older, and `D-a-function-with-a-variable-named-like-an-outdated-temporary-view-is-refused`, which the refusal caused by matching words.
