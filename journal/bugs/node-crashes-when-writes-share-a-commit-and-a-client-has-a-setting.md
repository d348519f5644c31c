# A shared commit crashed the node when a client had a setting

**How it showed.** Sixteen forks that wrote often, and set their time zone, ended the node with a nil pointer within seconds.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The carrier of a shared commit had `settings` but no `startup`, which is read whenever a backend's settings must be changed.

**Fix.** The carrier takes the load's settings for both.

**Test.** `test/bugs/sql/A-node-crashes-when-writes-share-a-commit-and-a-client-has-a-setting`

**Cost.** Nothing.
