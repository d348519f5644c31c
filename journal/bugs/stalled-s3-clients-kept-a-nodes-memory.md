# Stalled S3 clients kept a node's memory

**Found by** an independent test (a model's), in two cases.

| The client | What it held | Fix |
|---|---|---|
| Sends a `GET` that announces a body, and no body | A download's room, for ever: the server reads the rest of a request before it answers, with no deadline. Twenty shut out every branch. | The door reads that body first, under its usual limit, while it holds nothing. |
| Asks for a listing, and does not read it | The whole reply, outside the budget and with no deadline | A reply of over 96 KiB has a download's deadline. A listing takes room for itself, or gets `SlowDown`. |

A listing does not wait for room, since it is in memory by the time that its size is known. At first it shared the transfers' room, and a second test found it refused whenever a download was queuing. So listings have their own, a quarter as large.

**Tests.** `scale/D-a-long-listing-is-refused-at-once-while-its-branch-downloads`, `scale/C-a-download-whose-request-body-never-comes-keeps-its-room-for-ever` and `scale/C-listings-that-are-not-read-take-a-nodes-memory-without-bound`.
