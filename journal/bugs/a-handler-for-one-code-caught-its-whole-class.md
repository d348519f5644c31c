# A handler for one code caught its whole class

**Showed.** In a fork that had changed its schema, a `TRUNCATE` never returned on a connection that had yet to learn of the change.

**Found by.** Three independent tests (models'): of SQL, of merges, and of row hosts.

**Cause.** To give up a lock, a block raised `TN000` and caught it. In a handler, a code that ends in `000` stands for its class. So `tine_run.lock_tables` swallowed `TN003`, by which the door learns of a new schema, and tried again for ever. It swallowed `TN002` (discarded) and `TN053` (full) too. Of the other sixteen handlers, only the glance of `ON CONFLICT DO NOTHING` enclosed code that raises in that class: `TN053`, for a write that it was about to undo. The rest enclose locks, `setval` or DDL.

**Fix.** The signal is `TN0RB`. The functions of `tine` and `tine_run` are installed again whenever their text differs, on main and on each row host, and generated objects are named by their text. So there is no step to take.

**Test.** `sql/C-truncate-never-ends-after-another-connection-has-changed-the-schema` and its two siblings; `TestNoHandlerCatchesAWholeClass`.

**Cost.** None.
