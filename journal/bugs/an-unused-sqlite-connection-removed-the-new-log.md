# An SQLite connection that had run no statement removed the new database's log

**How it showed.** A program connected to a database that did not exist yet, as a pool does, and a reset removed the empty file. Another connection then committed in WAL mode.
The old one's first statement removed that `-wal`, with all its commits. In a default mount it also removed the log that the snapshot had.

**Found by.** An independent test (a model's), in both kinds of mount.

**Cause.** A database is known by its header, its locks or the search for its journal, and this one had shown none. So it stayed readable, as any removed file does. SQLite removes the log of a database that it finds empty.

**Fix.** A move notes each open file of a database's size that it takes from its name. That fails from the next search for its journal, which SQLite makes before it looks at the size.
To fail all such files at once would have stopped programs whose log or lock file was merely empty.

**Tests.** `unused` in `sqlite_moves.py`

**Cost.** At a move, one `stat` for each such file in a default mount, and one notice in a local one.
