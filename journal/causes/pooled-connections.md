# A pooled connection remembers

Clients take turns on a few backends. A backend keeps settings, plans, locks and seeds, and a function can change any of them where the door sees no statement. Each list of ways to do so proved short.

What held was to ask the backend what changed, or to reset it whole. See [pooling](../sql-pooling.md) and [resting sessions](../resting-sessions.md).

- [A custom setting's name reached another session of main](../bugs/a-custom-settings-name-reaches-another-session-of-main.md)
- [A default role ended sessions of main](../bugs/a-default-role-ends-sessions-of-main.md)
- [A fork's migration fails while clients fill the server (open)](../bugs/a-forks-migration-fails-while-clients-fill-the-server.md)
- [A later setting is read through a view or an argument's default](../bugs/a-later-setting-is-read-through-a-view-or-an-arguments-default.md)
- [A new function's custom setting reached another session of main](../bugs/a-new-functions-custom-setting-reaches-another-session-of-main.md)
- [A prepared statement's name crashed the node](../bugs/a-prepared-statements-name-crashes-the-node.md)
- [A setting that is set through a view reaches another session of main](../bugs/a-setting-that-is-set-through-a-view-reaches-another-session-of-main.md)
- [A sibling's custom setting showed as set](../bugs/a-siblings-custom-setting-shows-as-set.md)
- [Adding a custom setting ended sessions that never read it](../bugs/adding-a-custom-setting-ends-sessions-that-never-read-it.md)
- [A fork could take any advisory lock of the server](../bugs/advisory-lock-of-one-fork-stops-every-fork-and-a-siblings-writes.md)
- [An advisory lock stayed held when a statement was run again](../bugs/advisory-lock-stays-held-when-a-statement-is-run-again.md)
- [A fork's advisory locks filled the server's lock table](../bugs/advisory-locks-of-one-fork-fill-the-servers-lock-table.md)
- [An open transaction read a later setting through a new view](../bugs/an-open-transaction-reads-a-later-setting-through-a-new-view.md)
- [An open transaction read a later setting through its own view](../bugs/an-open-transaction-reads-a-later-setting-through-its-own-view.md)
- [One fork's `SET LOCAL` turned NULL into empty text in another](../bugs/custom-setting-of-one-fork-turns-null-into-empty-in-another.md)
- [FETCH was described by an earlier cursor of the same name](../bugs/fetch-is-described-by-an-earlier-cursor-of-the-same-name.md)
- [Forks and merges failed while clients filled the server](../bugs/forks-and-merges-fail-while-clients-fill-the-server.md)
- [A function kept another fork's time zone and `'now'`](../bugs/function-keeps-another-forks-time-zone-and-clock.md)
- [Idle pools kept a stock server full for ever](../bugs/idle-pools-keep-a-stock-server-full-for-ever.md)
- [New code of main left a setting to another session](../bugs/new-code-of-main-leaves-a-setting-to-another-session.md)
- [A new database took the first one's settings](../bugs/new-database-takes-the-first-ones-settings.md)
- [New sessions of main ignored `ALTER DATABASE SET`](../bugs/new-session-of-main-ignores-alter-database-set.md)
- [One fork took its siblings' advisory locks](../bugs/one-fork-takes-its-siblings-advisory-locks.md)
- [Pinned sessions used up main's pool](../bugs/pinned-sessions-use-up-mains-pool.md)
- [A seed that was set in a function went to a sibling](../bugs/seed-set-in-a-function-goes-to-a-sibling.md)
- [`set_config` in a view or a default reached other forks](../bugs/set-config-in-a-view-or-a-default-reaches-other-forks.md)
- [`set_config` whose last word was `true` reached other forks](../bugs/set-config-whose-last-word-is-true-reaches-other-forks.md)
- [`SET transaction_timeout` was forgotten](../bugs/set-transaction-timeout-is-forgotten.md)
- [A setting that a STABLE or compiled function made reached other clients of main](../bugs/setting-made-by-a-stable-function-reaches-other-clients-of-main.md)
- [A setting with a computed name was forgotten](../bugs/setting-with-a-computed-name-is-forgotten.md)
- [Settings in the database's URL outranked Tine's own at random](../bugs/settings-in-the-database-url-outranked-tines-own.md)
- [Sharing a connection failed a serializable migration](../bugs/sharing-a-connection-fails-a-serializable-migration.md)
- [A time zone that a function set changed another fork's answers](../bugs/time-zone-set-by-a-function-changes-another-forks-answers.md)
