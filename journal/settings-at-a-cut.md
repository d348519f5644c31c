# A fork's settings

## The problem

A backend takes the database's settings when it logs in, and serves branches of every age. Cuts kept 17 settings that shape values, so a later `ALTER DATABASE … SET lock_timeout`
or `SET app.tenant` showed in older forks, depending on which backend they were lent.

## Built-in settings

A cut now keeps every one that a branch may change, about 130. Each backend is given one baseline of them at login, and a session sets only those in which its branch differs, which is usually none.
That was the design in 0.3.0 too, but the pool read the baseline before it had been made, so every session carried all 17.

## Custom settings

PostgreSQL cannot forget one, nor log in without it.

| Option | Against it |
|---|---|
| Blank them all at login | An extension's setting cannot be blank, and every fork that does have the setting would get a warning when the library loads. |
| Hide a value that equals the one from login | It also hides a session's own `SET` to that value. |
| **Blank them for the sessions that lack them, and list them** | Kept. `current_setting` and `SHOW` of a custom name become a function that treats a listed blank as missing. |

Only a fork older than the setting pays anything. An extension's setting is told from an application's by loading the database's libraries first, and goes back to the extension's default.
