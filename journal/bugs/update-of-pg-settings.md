# `UPDATE pg_settings` on main returned no row

The view's rule turns the update into `SELECT set_config(…)`. PostgreSQL returns a rule's rows only to a simple query, and the door sent every statement by the extended protocol.
It now sends this one as it came. The door also recognises the view with a schema, quotes or `ONLY`. `TestAnUpdateOfSettingsReturnsItsRows` compares with the server. A user's own rule that selects is not covered.
