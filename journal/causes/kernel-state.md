# The kernel keeps state that a mount cannot see

The kernel caches names and pages, splits one call into several requests, and writes mappings back when it likes. A mount must recall all that without waiting for itself.
A second group comes from one process serving many callers, while it has the limits, namespaces and fate of the first.

See [how a mount caches](../mount-caching.md), [local mounts](../local-mounts.md) and [what the kernel does not allow](../limits-of-fuse.md).

- [A dead local mount left no mark until it was released](../bugs/a-dead-local-mount-leaves-no-mark-until-it-is-released.md)
- [A killed local run kept its branch while a child lived](../bugs/a-killed-local-run-kept-its-branch.md)
- [A listing in a mount showed part of a merge](../bugs/a-listing-in-a-mount-shows-part-of-a-merge.md)
- [A local mount past the limit on names could not remove them](../bugs/a-local-mount-past-the-limit-on-names-cannot-remove-them.md)
- [A mount never learnt of nodes that replaced its own](../bugs/a-mount-never-learns-of-nodes-that-replace-its-own.md)
- [A mount process that was killed while it dropped pages never died](../bugs/a-mount-process-killed-while-it-drops-pages-never-dies.md)
- [A mount process that is killed with its heir never dies, on some kernels](../bugs/a-mount-process-killed-with-its-heir-never-dies.md)
- [A pause of the mount process detached what was bound inside it](../bugs/a-pause-of-the-mount-process-detaches-what-is-bound-inside.md)
- [A recall detached a file that was bound inside a mount](../bugs/a-recall-detaches-a-file-that-is-bound-inside.md)
- [A recall detaches a file that is bound over a hard link](../bugs/a-recall-detaches-a-file-that-is-bound-over-a-hard-link.md)
- [A refused local mount took its branch later](../bugs/a-refused-local-mount-took-its-branch-later.md)
- [A relative `SSL_CERT_FILE` failed every mount](../bugs/a-relative-ssl-cert-file-fails-every-mount.md)
- [A stalled append tore if the mount process could not see its mount](../bugs/a-stalled-append-tears-if-the-mount-process-cannot-see-its-mount.md)
- [A synchronous append of megabytes tore](../bugs/a-synchronous-append-of-megabytes-tears.md)
- [An append from another PID namespace tore when it stalls](../bugs/an-append-from-another-pid-namespace-tears-when-it-stalls.md)
- [An append tore when its writer stalled](../bugs/an-append-tears-when-its-writer-stalls.md)
- [An append through io_uring tore when it stalled](../bugs/an-append-through-io-uring-tears-when-it-stalls.md)
- [An append with `RWF_DSYNC` from another PID namespace tore](../bugs/an-append-with-rwf-dsync-from-another-pid-namespace-tears.md)
- [An append tore when the mount process paused](../bugs/append-is-torn-when-the-mount-process-pauses.md)
- [A bad certificate made a local mount drop its changes](../bugs/bad-certificate-makes-a-local-mount-drop-its-writes.md)
- [`cp` of a mapped file copied zeros](../bugs/cp-of-a-mapped-file-copies-zeros.md)
- [A cut of a local mount did not wait for a file that was being opened](../bugs/cut-of-a-local-mount-does-not-wait-for-a-file-being-opened.md)
- [A read could return a sibling's bytes](../bugs/failed-write-shows-a-siblings-bytes-to-a-reader.md)
- [The first caller's `TMPDIR` broke every other mount](../bugs/first-callers-tmpdir-breaks-every-other-mount.md)
- [The first sandbox's end killed every other mount](../bugs/first-sandboxs-end-kills-every-other-mount.md)
- [`flock` on a directory does not exclude other mounts](../bugs/flock-on-a-directory-does-not-exclude-other-mounts.md)
- [A fork mounted inside main's tree started writing to main](../bugs/fork-mounted-inside-mains-tree-starts-writing-to-main.md)
- [A fork of a local mount was refused when a writer had many descriptors](../bugs/fork-of-a-local-mount-is-refused-when-a-writer-has-many-descriptors.md)
- [A fork of a local mount missed stores to a mapping](../bugs/fork-of-a-local-mount-misses-stores-to-a-mapping.md)
- [`getcwd` failed when another client wrote](../bugs/getcwd-fails-when-another-client-writes.md)
- [A killed mount process never died, and hung every mount](../bugs/killed-mount-process-never-dies-and-hangs-every-mount.md)
- [Killing one rollout's descendants kills every other mount](../bugs/killing-one-rollouts-descendants-kills-every-other-mount.md)
- [A large ioctl hung unkillably](../bugs/large-ioctl-hangs-unkillably.md)
- [A lease outlasted its machine's sleep](../bugs/leases-outlast-a-suspended-machine.md)
- [A local mount's listing never ended while its files were saved](../bugs/local-listing-never-ends-while-its-files-are-saved.md)
- [A local mount died when a new file's directory was renamed](../bugs/local-mount-dies-when-a-new-files-directory-is-renamed.md)
- [A local mount accepted a rename that it could never send](../bugs/local-mount-wedged-by-a-rename-too-large-to-commit.md)
- [A merge after `tine run` missed stores to a mapping](../bugs/merge-after-run-misses-stores-to-a-mapping.md)
- [A mount kept showing what a restore took back](../bugs/mount-keeps-showing-what-a-restore-took-back.md)
- [New mounts kept trusting only a replaced authority](../bugs/new-mounts-keep-trusting-only-a-replaced-authority.md)
- [nohup did not protect the command of tine run](../bugs/nohup-did-not-protect-tine-run.md)
- [`O_SYNC` writes were not durable in a default mount](../bugs/o-sync-write-is-lost.md)
- [Objects that took the room stalled a local mount](../bugs/objects-that-take-the-room-stall-a-local-mount.md)
- [One mount could take any amount of the shared memory](../bugs/one-mount-can-take-any-amount-of-the-shared-memory.md)
- [One rollout's CPU limit killed every other mount](../bugs/one-rollouts-cpu-limit-killed-every-other-mount.md)
- [A new open file hid another mount's write](../bugs/open-new-file-hides-another-mounts-write.md)
- [A panic in one mount's work could end the mount process](../bugs/panic-in-one-mount-ends-the-mount-process.md)
- [A paused mount could apply a commit twice](../bugs/paused-mount-sends-a-commit-twice.md)
- [`tine release` said that all was sent, and dropped closed files](../bugs/release-says-all-was-sent-but-drops-closed-files.md)
- [Writes to an open file vanished after its old name was reused](../bugs/rename-onto-a-freed-name-drops-writes-to-the-moved-file.md)
- [`tine run` exited 0 though a write was dropped](../bugs/run-exits-0-though-its-write-was-dropped.md)
- [Run looked for its command outside the tree](../bugs/run-looked-for-its-command-outside-the-tree.md)
- [`sendfile` and new mappings read stale pages](../bugs/sendfile-and-new-mappings-read-stale-pages.md)
- [`sendfile` lagged on a busy branch](../bugs/sendfile-lags-on-a-busy-branch.md)
- [`sendfile` misses that a file has just grown](../bugs/sendfile-misses-that-a-file-has-just-grown.md)
- [Sibling local mounts that scan at once never finish](../bugs/sibling-local-mounts-that-scan-at-once-never-finish.md)
- [SQLite across mounts was damaged when a process died](../bugs/sqlite-across-mounts-is-damaged-when-a-process-dies.md)
- [The mount process kept its first caller's locks and pipes](../bugs/the-mount-process-kept-its-first-callers-locks.md)
- [`truncate` was not acknowledged by its call](../bugs/truncate-is-not-acknowledged-by-its-call.md)
- [Unmount left a mount whose process died while it waited](../bugs/unmount-left-a-mount-whose-process-died-while-it-waited.md)
- [`tine unmount` exited 0 after a local mount had lost changes](../bugs/unmount-reports-success-after-a-local-mount-lost-its-writes.md)
- [Unmount succeeded after a dead mount process had dropped a write](../bugs/unmount-succeeded-after-its-process-died.md)
- [An unmounted branch stayed owned while any container lived](../bugs/unmounted-branch-stays-owned-while-any-container-lives.md)
