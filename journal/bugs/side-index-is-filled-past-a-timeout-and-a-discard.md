# A side index was filled under no limit

**Showed as:** a query ignored its `statement_timeout` while Tine copied a column for it, and the copy went on after the discard.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause:** the statement waited for the copy, which had no deadline. The limit of 10 GiB was tested only against what was there already.

**Fix:** the copy runs apart from the statement, which waits two seconds at most. It stops after ten minutes or at the discard, and does not start if the planner's estimate would pass the limit.

**Test:** the script of this name in `test/bugs/guards`. The estimate has no test.

**Cost:** queries scan until a slow copy ends.
