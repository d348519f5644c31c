# A lab's first day, from the manual alone

## The question

Each part had tests: a managed main, pods, checkouts, `tine top`. No test joined them, and none was written by someone who knew only the manual.

## The trial

One machine, in new network, PID and mount namespaces. One node with TLS from `deploy/make-certs`, a real directory, and a SeaweedFS bucket. Main was PostgreSQL 18 with no prepared transactions, and a second server was the row host.
Two things came from the source: the tests' script that starts a kubelet, and the stand-in's SQL that plays a service's grant of event triggers.

| Step | Outcome |
|---|---|
| `attach --dry-run` as a plain owner | Listed both missing rights at once |
| `attach`, then `fork` with no host | Refused, naming `host add` |
| `host add` with another user's name, then with the right one | Refused with the reason; added |
| 16 pods, each with a `branch` volume and a token that can only `open` | All succeeded within 15 s of the first. Each wrote a row, a file and an object, the last through the socket and with no sidecar. |
| 16 checkouts, as user 1500 with only `tine env`'s variables | All wrote the same three things, and synced |
| One of each group slept for 6 s in SQL | First in its group's `tine top`, with 6.0 s against at most 0.6 for the next. The node's log had both statements. |
| Merge a pod's branch into main, then a checkout's | Landed; refused with its three conflicts |
| `detach` | Refused while the losers lived. After `discard --descendants`, the three stores had the winner's work and no `.tine`. `pg_dump --schema-only` was as before the attach, and the host's database had no table or schema of Tine's. |

The product needed no change. The manual had two gaps, both mended:

- The example for a managed main never set `TINE_URL` or `TINE_TOKEN`, so its fourth line failed.
- With TLS, `tine env` names the authority's file by the path on the trainer's machine. That worked here only because the sandboxes shared its file system.

No real service, second machine or pod network was tried.
