# A fork's patterns took a node's memory, and a caller's its processor

**How it showed.** A diff of 250 kB of ignore files took a node past 3 GB. A diff of a path with 40 pairs of braces kept a processor until the node restarted.

**Found by.** An independent test of the doors (a model's).

**Cause.** Each directory with a `.gitignore` copied all the patterns above it. The matcher tries every combination of alternatives, and nothing looked at the caller.

**Fix.** Directories share the patterns above them. One reader of ignore files has 64 MiB and some seconds' steps, plus some for each path, and then refuses. A glob may stand for 1,024 patterns. Both stop when the call ends.

**Test.** `test/bugs/scale/C-a-diff-of-a-fork-with-many-ignore-files-*` and `C-a-diff-whose-path-has-many-braces-*`; `TestDirectoriesShareTheirIgnorePatterns`, `TestExclusionsOfFilesAndObjects`.

**Cost.** None in time: a pattern with no slash is now matched with the last name alone, and a plain name is only compared.
