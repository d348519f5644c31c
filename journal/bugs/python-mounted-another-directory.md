# Python mounted another directory

**Found by** an independent test (a model's). No release had it. A limit to a path that is not UTF-8 mounted a sibling whose name has U+FFFD in that place.

**Cause.** JSON carries Python's lone surrogate, and Go reads that as U+FFFD.

**Fix.** A path or prefix that does not encode raises `UnicodeEncodeError`.

**Test.** `files/D-python-mounts-another-directory-for-a-path-that-is-not-utf-8`.
