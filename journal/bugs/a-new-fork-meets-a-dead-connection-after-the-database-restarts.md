# A new fork met a dead connection after the database had restarted

**How it showed.** Main answered again, and a new fork's first schema change failed with `57P01`.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Tine's own pools tested a connection only if it had been idle for a second, and a restart can be quicker.

**Fix.** They also test one whose socket the server has closed, as the SQL door's pool does.

**Test.** `TestAConnectionThatHasJustDiedIsNotLent`; `test/bugs/core/D-a-new-fork-meets-a-dead-connection-after-the-database-restarts`

**Cost.** One `poll` each time that a connection is lent.

**What failed.** On a loaded machine the script passed four times without the fix, since the restart was too slow. Ending the backends instead showed the bug every time.
