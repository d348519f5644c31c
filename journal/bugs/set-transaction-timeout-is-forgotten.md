# `SET transaction_timeout` was forgotten

**How it showed.** The setting was gone once another client had used the backend.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The door left out every name that starts with `transaction_` when it read settings back.

**Fix.** It leaves out only the three that belong to one transaction.

**Test.** `test/bugs/sql/D-set-transaction-timeout-is-forgotten`

**Cost.** Nothing.
