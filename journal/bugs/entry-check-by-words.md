# A function's entry check guessed from its words

A copy that looks up or prints a name by the catalogs must not run under a later search path. It was recognised by words such as `regclass` in its body.

Of 24 expressions in a deferred trigger, fired after the path had changed, 12 gave the earlier path's answer: `nextval` of a variable drew from the other
schema's sequence, and `pg_get_serial_sequence`, `pg_get_viewdef` or a string passed as a `regclass` named the wrong object. And `nextval('a.s'::regclass)`,
which no path can change, was refused.

The hook that points a call at the branch's catalogs now says so itself (`ReadsPath`), unless the function or its argument cannot depend on the path.
A view is translated once for all readers, so it is still judged by its printed definition, with more words. The test is `entry_catalogs.sql`.
