# Logins that are slow, or go nowhere

## The problem

An independent test (a model's) found three ways in which a node stopped getting connections to a database that was up.

| What happened | Showed | Cause |
|---|---|---|
| A failover moved the database's name | New forks took no row for 97 s after the name had moved | Dials to the old address were abandoned only if the URL had several hosts. They kept their places in the pools until the kernel gave up. |
| A row host's logins took 3 s, as after it takes over a lost host's load | None of 16 forks got a row in a minute | pgx applies `connect_timeout=2` to the whole login, and the probe's limit was 2 s as well. After 250 ms a pool let every client dial. Each session of a cold door also installed the runtime and read the defaults for itself. |
| The password was rotated | No rollout worked until the nodes restarted | pgx reads the password file when it parses the URL. |

## What was chosen

**Two timeouts.** `connect_timeout`, or 5 s, bounds the dial, which a kernel answers however busy its machine is. A login has 30 s. A frozen server accepts dials, and would hold a login for all that time,
but the `Follower` cuts it off once another server is the primary.

**Two searches.** The probe cannot tell a slow server from a dead one. One search at a time waits for a whole login, and brief ones begin beside it every two seconds, as they always did.

**A name's addresses.** Logins go only to the primary's, if the name has it, and each brief search asks a different one. Putting it first was tried, and was not enough: with `sslmode=prefer`
and a server without TLS, pgx goes on to the silent address before it tries the sound one again.
An address that has been cut off is refused until a name leads there again. Without that, a login with
`sslmode=prefer` goes straight back to it, to try without TLS.

**A pool has at most eight logins under way, and finishes them.** One whose client has left goes to the next client.

**The password** is read in pgx's `AfterNetConnect`, which is part of a connection's config. So every copy has it: the pools', the probe's, the doors' and those for other databases.

## What was not

These were judged by reading, and not measured.

| Option | Why not |
|---|---|
| Give the probe 30 s | A name that moves, or a route that heals, would be noticed up to 30 s late. |
| Ask all of a name's addresses at once | They may be one server's, as `localhost`'s are. The probe could settle on another than the pools have, and cut their connections. |
| With one name, refuse all addresses but the primary's | A name that gives different addresses each time would be refused for as long as the probe's connection lives. |
| Let every client dial after 5 s, and not 250 ms | It only puts the storm off, and one login that hangs costs the others 5 s. |
| Read the password in `BeforeConnect` | Only pgxpool has it. The probe, the doors' backends and the keeper would each need their own. |

## Left

- On a server whose logins take over two seconds, a node without a probe still abandons one brief search every two seconds, until the patient one ends.
- Each silent address of a name can put off finding a new primary at another by two seconds.
- There is no command that gives tokens. A program that rewrites the password file does the same job.

## Tests

`rows/primary/failover_test.go` runs servers in memory, on synctest's clock. See also `door/sql/pool/dial_test.go`, `rows/store/password_test.go` and `rows/sql/rewrite/cold_test.go`.
