# A detach deleted a replaced file that was open

**How it showed.** On a file server, a program had a file open that write-back replaced. Tine was detached, and the program's next write succeeded and was nowhere.

**Found by.** It was a known issue of 0.6.1.

**Cause.** Detach ended every watch at once, and deleted the old files.

**Fix.** Those whose time is not up stay in `.tine/replaced/`, and detach says so. A write after a watch has run out is still lost, and the open case now shows that.

**Test.** `TestPurgeLeavesAReplacedFileThatIsStillWatched`, `test/bugs/operating/A-a-write-through-a-descriptor-is-lost-after-a-detach`.
