# Translating a text after a commit

## The problem

`EXECUTE` is translated by failing the statement with its text and running it again. A procedure that has committed cannot be run again, so one whose
callee built a new text did its first step and stopped.

## Options

| Option | Result |
|---|---|
| Refuse each procedure that can reach an `EXECUTE` | Not built. It would refuse every one that writes a table with the usual audit trigger. |
| Deliver the translation as a generated function | Not built. Catalogs need no snapshot, but a loop of many texts would leave as many objects. |
| The backend asks by a notice, and polls a table | Chosen. |

The door already reads a procedure's notices. It translates the text and writes one row for that backend, under a random ticket. The branch role cannot read or
write the table, and only the waiting function's notice counts. Above `READ COMMITTED` the row is read by `tine_run.latest`. The translation then joins the session's, so a repeated text
waits once. The limit of 256 texts does not apply after a commit: `awaited.sql` runs 300.

A schema change cannot be planned in this way, since it must ask the session that is waiting. So a body that calls, after a commit, a function with the words of one is refused
before it starts. One whose words come from elsewhere still stops with `0A000`. A body's own `EXECUTE` after its `COMMIT` stays refused, because those are mostly such changes.

## A second reading

Cancel, `statement_timeout`, a forged notice, nested and very long texts, and texts that reach for Tine's tables or settings all ended as they should.
The words of a schema change in a mere message refused a valid procedure, so strings now count only if something executes. One that the body itself passes on is now refused beforehand.
One that came in an argument or a table still stopped the procedure. The guess was that only refusing every `EXECUTE` after a commit could rule that out.
But what matters is the command, and nearly all code spells that. `rewrite/commands.go` follows the start of each text back through variables and arguments, in triggers too, and the procedure is refused
beforehand unless that ends at a literal with a plain command. What follows the first word is still known only as it runs. If a fork refuses that, the procedure stops as at any other error.

## Texts of several commands

`'SELECT 1; ' || rest` began plainly and passed. Now whatever follows a semicolon in the code's own literals is followed back in the same way, and `format('…; %s')` is refused. A semicolon inside a spliced value still cannot be seen
beforehand. To rule that out is to refuse each `'DELETE FROM ' || name`, which works today, so that procedure stops with `0A000`, as it would at a syntax error in the value.
