# A warm mount showed one branch to another

**Found by** an independent test (a model's). No release had warm mounts.

**How it showed.** An overlay on a subdirectory of an ended mount read the next branch's files. Bytes that one branch had sent with `sendfile` changed to the next branch's before they were read. And a file with two names crashed the mount process as a spare was used again.

**Cause.** A spare kept the kernel's file system, with its pages, for another branch. The searches for what still held it missed an overlay's private clone, and nothing can find a page that lies in a socket.
The crash was a node that had lost its names while the journal was being rewritten.

**Fix.** [Warm mounts were taken out](../warm-mounts.md#why-they-were-taken-out), which has the cost.

**Tests.** In `files`: `A-an-overlay-on-an-ended-mounts-subdirectory-reads-the-next-branch`, `A-the-next-branchs-write-shows-in-what-the-last-one-sent` and `A-a-hard-link-crashes-the-mount-process-when-a-sibling-is-mounted-next`.
