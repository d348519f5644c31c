# Two cases ran out of time on a busy machine

**Showed.** `files/D-a-local-mount-past-the-limit-on-names-cannot-remove-them` and `files/A-sqlite-across-mounts-is-damaged-when-a-process-dies` were stopped after 420 s.
They were taken for hangs of the mount process, but the nodes' logs showed the first in its merge, and the second still committing.

**The first.** Merging the removal of thousands of paths of 3.5 KB took 70 s. Each read of the node's state decompressed the top of a table's index, which has
an entry for each index block, and a default block holds about one such key. With a budget of 320 MiB, the write buffers also took all of the block cache.
Index blocks are now 64 KiB, and a write buffer is at most a quarter of the cache.

| One run each | The node's CPU for the case |
|---|---|
| Before | 52 s |
| Index blocks alone | 25 s |
| Write buffers alone | 20 s |
| Both | 17 s |

**The second** has no one cause. It ran 36 races in turn, each of thousands of requests and several large commits, and some commits took over a second. Its three modes now run side by side, on a branch each.

A fifth of its profile was in the crew's wait for requests, which yields its core between looks. On a busy machine that costs other programs' turns, so the crew now only sleeps for a while once it has lost one.
At a load of about 170, with both programs at once, the mount process took 17, 14 and 15 s of CPU before, and 13, 11 and 12 after. In turn, 20,000 small writes took 0.49, 0.46, 0.42 and 0.45 s
before, and 0.48, 0.32, 0.35 and 0.31 after. It was not measured on an idle machine.
