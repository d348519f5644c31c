# Types' OIDs on row hosts

Each host made main's types under OIDs of its own. Django looks up `hstore` once in a process, so after a drain it read that as text, with no error. Ending the session is no cure.

| Option | Verdict |
|---|---|
| Translate in the door | It must cover descriptions, Parse, catalogs, casts to `oid`, and the OIDs inside binary arrays, records and `COPY`. Whatever it missed would be a new wrong answer. Not built. |
| Give each host's type main's OID | The host has often used it already, for the row type of one of Tine's views. No counter can be set back, nor far ahead. |
| Give it the same OID on every host, far from any counter | Chosen. No branch moves between main's server and a host. |

PostgreSQL lets nobody choose a type's OID outside `pg_upgrade`. So an event trigger changes it in the catalogs straight after `CREATE TYPE` or `CREATE DOMAIN`, before a value or an expression can hold it.
That trigger also fires inside an extension's script. The new OID is a hash, between 2^29 and 2^30. Reads and writes cost nothing more.

The first seed was the type's name and main's OID, and failed at `ALTER TYPE … ADD ATTRIBUTE`. A host then gives its type the name of main's copy and makes another, whose number was taken.
The seed is now main's OID and the era in which main last copied the type. Main keeps those records for good, so a host that is added later comes to the same numbers.

## Left

- A type that a host made under an earlier release keeps its OID, since stored arrays hold it.
- A type whose number is taken keeps the host's own. That takes two equal hashes, or a host that has used over 500 million OIDs.
- Main's own sessions see main's OIDs, as in any two databases. So do forks on main's server.
