# `async with` left its forks at shutdown

**How it showed.** `asyncio.run` ended just as 32 rollouts left their blocks, and some forks stayed.

**Found by.** An independent reader of the fixes (a model's).

**Cause.** The discard was shielded as a task, and a loop that ends cancels every task.

**Fix.** It runs on a thread that nothing cancels.

**Test.** `test/bugs/assorted/D-async-with-leaves-its-forks-if-the-program-ends-as-they-are-discarded`.

**Cost.** None.
