# Admitting work by what it costs

Three bounds counted the wrong thing. Each showed as one rollout's load stopping its neighbours.

## Settles

A settle is a command of a few bytes, and up to 4,096 versions of work on every copy. [600 at once](bugs/cuts-of-many-long-tails-took-a-node-past-its-memory.md) took twice a node's memory.

| Option | |
|---|---|
| End a batch at a size | Needed, since a replay has no admission. Alone it leaves every other writer of the shard behind all the settles. |
| Queue cuts for their settles | Not built. Those settles take about 40 s, and a cut's attempt may take 5. |
| **A cut settles only if there is room, and otherwise its first reader does** | Built. The shard already refused to read an unsettled cut, and the reader already knew what to do. |

All 600 snapshots now succeed, the node takes 535 MiB where its writes alone took 468, and the quiet put does not wait. A snapshot that nobody reads is settled by its age, or by its branch's retirement.

A commit that overflows its own tail still settles it unpaced. Its writer has sent as many versions, and the batch's bound holds.

## Connections

A pool kept half its size for brief work, out of a nominal four times its size. A stock server has room for half of that.

| Option | |
|---|---|
| Refuse a lasting lease at its dial | Not built. Shares are counted at the grant, so one branch could still take all that there is. |
| Treat every lasting lease as an extra, which asks the server first | Not built. It puts a query before transactions on servers that have room. |
| **Count the reserve and the shares from the room that each dial reads anyway** | Built. |

No pool can keep room from another node's, so each may also open two backends for brief leases from the server's margin.

## Replies

A reply's size is known only once it has been made. So the file door counts it then, and over its budget somebody must lose: a client that has stalled for 2 s, or else the new reply.
To refuse calls before they run would stop small ones too, and with them the renewal of leases.
