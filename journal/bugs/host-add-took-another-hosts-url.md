# `host add` took another host's URL

**Showed.** One host was given another's URL by mistake. Its branches showed other rows, and lost what they wrote until the URL was mended.

**Found by.** An independent test of the operator's tools (a model's).

**Cause.** A database passed if it seemed to have the host's latest cut. Another host's markers are all far higher, so that one counted as pruned.

**Fix.** Every new connection checks that the database's markers are that server's.

**Test.** `test/bugs/operating/A-host-add-takes-another-hosts-url-and-loses-the-writes-that-follow`.

**Cost.** None.
