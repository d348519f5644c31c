# tine-unpack refused what git archive makes

**How it showed.** A `PUT` of `git archive HEAD` with `tine-unpack` got 400: `"pax_global_header" is not a regular file`.

**Found by.** A tester of the clients.

**Cause.** The archive of a commit starts with a global header that holds its id. Go's reader returns that as a member, and only directories were passed over.

**Fix.** A global header is passed over too.

**Test.** `test/bugs/assorted/D-unpack-refuses-what-git-archive-makes`.

**Cost.** None.

**Tried afterwards.** A global header of 70 kB, one between members, one at the end and one alone held. An archive that was cut in or just after the header was refused, and added nothing.
