# Describing a FETCH

To describe a `FETCH`, PostgreSQL looks its cursor up and follows the pointer unchecked. Its releases 15.20 and 18.7 check it (commit 50d6e533e4d). Before those, one client's mistake restarts the server under every branch.
An `EXECUTE` is described likewise through the statement that it names, with no check for a circle in any release.

The [first fix](bugs/a-prepared-fetch-crashed-the-row-host.md) kept a list of the prepared `FETCH`es of a real database's session, and updated it as each message went up. A message that failed or was skipped made the list wrong in the direction that crashes.

| Option | Verdict |
|---|---|
| Ask `pg_prepared_statements` and `pg_cursors` before each Describe | The unnamed statement is in neither. The query takes a snapshot, and fails in an aborted block. |
| Prepare a harmless stand-in, and run the `FETCH` in its place | A wrong list then runs the wrong statement. |
| Require a mended server | Shuts out every server older than November 2026. |
| Keep what a name *may* hold, and let the server answer | Chosen. |

A real database's door counts a name as a possible `FETCH` from the moment that one is sent, and until a batch that replaces it has been answered with no error.
Such a statement is described by binding it to a portal of the door's, which looks the cursor up afresh, and describing that. So the answer is the server's own, whatever the name holds.
Such a portal is described after its cursor has been, which fails as a mended server does. No name may both borrow columns and lend them, which rules out chains and circles.

The pooled door knows exactly what each name holds, since it undoes what fails. It prepares the `FETCH` again, or asks for the cursor first.

## Left

PL/pgSQL can open a cursor whose query is a `FETCH`. Reading it once the inner cursor has closed crashes the same servers, with no Describe message. A fork refuses that cursor.
In a real database the door sees no function's statements, and no event trigger fires for them. A look at `pg_cursors` before each `FETCH` would not be a wall either, since it rests on the door's reading of a text.
No program is known to do this by accident. Only a mended server stops one that means to.
