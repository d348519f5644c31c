# A sibling's custom setting showed as set

**How it showed.** `current_setting(name, true)` gave empty text in place of NULL, in forks and on main. It failed `TestForksKeepEverySettingOfTheirInstant` now and then.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** PostgreSQL keeps a custom setting for the life of a backend, and `RESET` only blanks it.

**Fix.** In a branch, a blank custom setting counts as missing unless the session is known to have defined it. Main's SQL is not rewritten, so there the pool lends a backend only to a session that has all the names that were defined on it, and otherwise opens another.

**Test.** `test/bugs/sql/B-a-siblings-custom-setting-shows-as-set`

**Cost.** A new session of main may need a new connection. One that defines a setting with a computed name shares its connection with nobody.

**Tried afterwards.** Seeded statements from sessions of four styles, in `TestShortcutsChangeNoAnswer`, showed no difference in forks. For main, see `a-custom-settings-name-reaches-another-session-of-main.md`. The script also passes on a row host.
