# `SET transaction_timeout` was forgotten

**How it showed.** The setting was gone once another client had used the backend.

**Cause.** The door left out every name that starts with `transaction_` when it read settings back.

**Fix.** It leaves out only the three that belong to one transaction.

**Test.** `test/bugs/sql/D-set-transaction-timeout-is-forgotten`

**Cost.** Nothing.
