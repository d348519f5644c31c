# The relay's CPU

The relay only passes bytes, and took 210 ms of a fair rollout. `io.Copy` between two sockets splices through a pipe, with calls that Go takes to be blocking, so each message woke the runtime's monitor thread.
And with a processor for each core, each wake-up sent idle threads looking for work.

| ms for each rollout | Standard, a prototype, in turn | Fair, side by side |
|---|---|---|
| Before | 189 | 211 |
| With processors that follow the load, as in the nodes | 116 | |
| And with raw reads and writes | 73 | 102 |

Later fair runs gave 87 to 113. A buffer begins at 4 KiB and grows only when a read fills it, since a machine may hold tens of thousands of connections.

Each message still costs a read that finds nothing. It could be left out after a short read, but a `FIN` that came with the data would then raise no further edge, and the connection would hang. That was not built.
