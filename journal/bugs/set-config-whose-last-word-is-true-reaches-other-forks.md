# `set_config` whose last word was `true` reached other forks

**How it showed.** With `local IS TRUE` as the third argument, a sibling ran under the setting.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The door took any call that ended in that word for local.

**Fix.** The word must be the whole argument. In a branch the server also reports each call, and backends are wiped between clients: see [the relative](set-config-in-a-view-or-a-default-reaches-other-forks.md).

**Test.** `test/bugs/sql/A-set-config-whose-last-word-is-true-reaches-other-forks`

**Cost.** A backend that changes hands is reset, which costs a round trip.
