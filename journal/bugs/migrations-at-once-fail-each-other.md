# Migrations at once fail each other

**How it shows.** Six sessions of a fork each run `CREATE SCHEMA`, and some get `40001`. River's tests, which migrate a schema each, then find no tables.

**Cause.** A branch's schema changes take turns, and each that commits sends the others back to be translated again. The door counted that among the three attempts that it allows for vanishing views.

**Fix.** It does not count, since someone has made progress each time. The limits on a statement's time still apply. The work grows with the square of the sessions: with eight tests at once, one of River's schemas took 30 s on a loaded machine. [Real databases](../real-databases.md) suit such tests better.

**Test.** `TestSessionsMigrateSchemasOfTheirOwnAtOnce` in `internal/door/sql`
