# `set_config` in a view or a default reached other forks

**How it showed.** A sibling read the setting, and ran with its foreign keys off.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The door reset a backend only when it guessed, from a statement's words and functions, that the session had changed. Views and defaults were not counted.

**Fix.** A backend that has run anything but a short read or a direct write is wiped before it serves another client. `tine_run.set_config`, and each `SET` in a routine, raise a notice with the name, so the session keeps its own. Definitions count as routines do.

**Test.** `test/bugs/sql/A-set-config-in-a-view-or-a-default-reaches-other-forks`

**Cost.** A backend that changes hands is reset, which costs a round trip. Each `set_config` sends the door a notice.
