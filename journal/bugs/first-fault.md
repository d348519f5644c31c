# A faulty statement gave another error, or none

There were three causes. `test/sql/testdata/scripts/first_fault.sql` has each.

- PostgreSQL fits a constant to its column as it plans. A direct write or a shared plan does so only for a row. The door now compares each assigned value with its column's limit,
  for integers, `numeric` and strings, and runs a doubtful statement as it was written. PostgreSQL still judges. A constant that must be computed always counts as doubtful, unless the client gave parameters: then PostgreSQL too may use a plan that does not compute it.
- A lifted literal is read after the statement is analysed, and PostgreSQL reads it before. So a statement that fails in analysis runs again as it was written, where it can be run again.
- Deferred checks fire by their triggers' names, and `RI_` precedes `Unique_`. Tine queued the unique one first.
