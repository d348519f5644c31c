# A resumed or conditional PUT replaced a whole file

**How it showed.** `curl -C` to `/.tine/file` left only the tail of the file, and `If-None-Match: *` overwrote one that existed. Both were acknowledged.

**Found by.** An independent test of the connectors (a model's), by reading.

**Cause.** The door ignored those headers.

**Fix.** A change that has one is refused with 400, as RFC 9110 asks of `Content-Range`.

**Test.** `test/bugs/assorted/A-a-resumed-or-conditional-put-replaces-a-whole-file`.

**Cost.** None.
