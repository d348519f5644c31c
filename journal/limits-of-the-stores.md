# What the stores give no means to prevent

Each of these is a loss that stays. Each argument shows two histories that Tine cannot tell apart, in which it would have to act differently.

## A tag that is set during write-back, in a bucket without versions

`test/bugs/operating/A-write-back-overwrites-a-tag-that-is-set-just-then`

Write-back must replace an object's contents, and only `PutObject`, `CopyObject` and `CompleteMultipartUpload` do. Take the last moment at which Tine reads the object, and the later one at which the server applies that write. In one history
somebody calls `PutObjectTagging` between them, and in the other nobody does.

- The write cannot be made to fail in only the first. Its conditions on the target are `If-Match` and `If-None-Match`, and tagging changes neither the ETag nor whether the key exists.
- The write cannot keep the tags. It replaces them with those of the request. A copy can take its source's, but the source is the new contents.
- Nothing shows it afterwards. Without versions the old object and its tags are gone, so the bucket is the same in both histories.
- The other writer cannot be held off. S3 has no lock on tags, and Object Lock needs versions.

What is left is outside the object's API: a bucket policy, event notifications or an audit trail, all of which are its owner's to set up, and differ by server. To refuse would be to refuse every replacement in such a bucket.
The last look comes just before the final request, or a long one's last bytes, so the window is from then until the server applies it. With versions the third point fails, and Tine [takes its write back](bucket-versions.md).

Several requests do no better than one. Some request is the first after which the old object is gone: a put, a copy onto its key, a completion or a delete. The four points hold for that one, whatever was read or copied aside before it.
An `s3:ObjectTagging:Put` event does not carry the tags, so even a bucket that sends events could only tell of the loss. `PutBucketVersioning` would end it, but cannot be undone, and changes what each of the owner's deletes does and costs.

## A write through a descriptor that was open on another machine

`test/bugs/operating/A-a-write-through-a-descriptor-is-lost-once-the-watch-has-ended`

A program on an NFS client opens a file, and does not write. Tine, on another client, replaces the file, and after any time that it may choose, deletes the old one. Then the program writes.

Until then, this history differs from one with no such program only in that client's memory and, with NFSv4, the server's table of opens. NFSv3 has no open at all. NFSv4 has no operation that lists others' opens. Its share reservations and delegations would
conflict with one, but Linux has no flag of `open` that asks for the first, and a server may withhold the second for any reason, so a refused lease says nothing. So Tine must keep every replaced file for ever, or
delete one that may be open. It [watches](file-servers.md) for up to a day. `mv` gives the program no time at all.

Speaking NFS itself would not help Tine on EFS. Its guide, under "Unsupported NFSv4 Features", says that `OPEN` never gives a delegation, and answers `NFS4ERR_NOTSUPP` to every share deny.

A descriptor names an inode. So each change to a path must do one of these with the inode that was there:

| It is | Then |
|---|---|
| Written in place | A reader sees part of a file, which P61 forbids: no call replaces all of a file's bytes at once. It is also no way to remove one. |
| Kept whole for ever | Each version of each file stays. On any finite volume write-back and main's own writes then stop, and removing a file never frees its room. |
| Kept, but emptied or used again for a later version | A program that has it open to read gets other bytes with no error, and cannot be seen either. The inodes of removed paths still pile up. |
| Deleted at some time | The write comes just after that. |
| Left at its path | No file on a server is ever written back. |

Only the fourth is both bounded and right for readers. With NFSv3 its loss is not silent: the handle is stale (RFC 1813, `NFS3ERR_STALE`), and the write, `fsync` or `close` fails.

## All the nodes are put back together

`test/bugs/core/A-three-nodes-put-back-before-the-database-has-heard-lose-an-object-and-say-nothing`

This breaks a stated assumption: that `fsync` is honest, and one disk is lost at a time. Every copy of the write's record is destroyed, and a blob does not say which key it was for, so the write cannot be had back. The question is whether it can be noticed.

A write stores its blob, commits in its shard, and is acknowledged. Take two histories with the same copy of the disks, made just before the commit:

1. The write commits and is acknowledged. The nodes are put back to the copy.
2. All the nodes lose power just before the commit, and start again.

The disks are the same, and so are the stores and the database, unless something was written to them between the commit and the acknowledgement. In the second history the nodes must start, since nothing was lost. So they start in the first.

| Witness | Why it fails |
|---|---|
| A blob that no version points into | Both histories have it. Every crash under load leaves some. A delete, a rename, a copy and an empty object have no blob at all. |
| A blob whose name has its node's count of disk writes | The count is from before the commit, so both histories have that too. |
| A note that no write waits for | It narrows the window and cannot close it: the write may be acknowledged, and the nodes stopped, before the note arrives. |
| A write to the database or a store after each commit, before its acknowledgement | It tells the two apart, and nothing else does. |

So a write is unwitnessed exactly until some message that left a node after its commit has reached another system, and to have no such time, each acknowledgement must wait for that system.
Files and objects would then stop whenever it does, and they are promised to outlast the database. A cluster of one node waits as long as the database answers, since for it one disk put back is within the assumption.

Since then every cluster [waits](witnessing-every-write.md), for the database or else the tree, and the case passes. Until then a larger one only [sent its notes in the background](lost-disks.md#the-database-as-a-witness). A node sends one as soon as it has synced, unless its last ended less than 20 ms for each node ago, and in that case when this time is up.
So a loss goes unnoticed only if *every* lost write fell within that pause and two notes' ways before the nodes stopped, or while the database was deaf. A database that crashes also forgets notes for three times `wal_writer_delay`, which is 0.6 s.

## What a second reader made of these

- **The tag.** It holds. A put with no `x-amz-tagging` does not keep the old tags, but clears them. Headers are in the same position, since a copy onto itself keeps the ETag.
- **The descriptor.** It holds for as long as Tine must delete what it replaces. The case ends the watch by a detach, and takes away the node's right to leases in place of NFS, which tells it as little.
  Nothing here ran on NFS. There a write to a file that the server has deleted usually fails with `ESTALE`, at `close` or `fsync`, so a program that checks those hears of its loss.
- **The three nodes.** That the write cannot be had back holds, and an assumption is broken. That it goes unnoticed is no impossibility: the table's last row is a means, declined for its price. The notes in the background came after this reading.
- **The notes**, by a later reader. The two histories are alike as claimed, so only a note that each acknowledgement waits for closes the window. "Deaf" must be read widely. It includes a database that is restored, or fails over to a standby that lacks the notes.
  It also includes one that a starting node cannot reach, if all its peers answer and one of them, which had no part in the lost writes, is running.
  The case that passes now waits 0.5 s before it kills the nodes, which is weaker, and wants two refusals and no answer, which is stricter. What it gave up is the open case.

A further independent reading (a model's) checked all three, and found no fix. It ran nothing.

- **The tag** holds. In the Go SDK's types, a put, a copy and a completion have no condition on their target but `IfMatch` and `IfNoneMatch`. A delete loses a tag in the same way.
- **The descriptor** holds while Tine runs. For detach, which the case uses, it is a choice: the watched files are finitely many, and could be left in the tree. P62 promises plain stores, and nobody would be watching to report the write.
- **The three nodes** holds. One witness is missing from the table: a client could present its last acknowledged position. S3's clients send no such thing, and one that has exited sends nothing.

## The tag and the descriptor, against their sources

An independent reader (a model) checked each step. Neither S3 nor NFS was run.

**The tag holds**, for a tag that is set after the last look. It shows that no fix and no narrow refusal exists. Refusing every replacement in such a bucket is possible, and is declined.

- In the Go SDK's `s3` 1.119.3, a put, a copy and a completion have only `IfMatch` and `IfNoneMatch` for their target. Conditions on a time or a size, appends and `RenameObject` are for directory buckets, which take no tags.
- Even the owner's policy cannot make the put depend on tags. S3's guide, under "Tagging and access control policies", says that `s3:ExistingObjectTag` is not supported for a put or a delete.
- No page was found that says that tagging keeps the ETag, or that a put clears tags. The case's server assumes both.
- **It did not cover ACLs and annotations.** By reading, `s3Bucket.Replace` read those once, before the upload, and its last look saw only headers and tags.
  So an annotation that was made during the upload was dropped, and an ACL that was narrowed was put back. That has [since been narrowed](bugs/write-back-undid-an-acl-that-was-set-during-its-upload.md) to the tag's window.
  For these two the window stays with versions too, since the look at the replaced version reads neither.

**The descriptor holds for NFS in general, and proves less than its case needs.**

- EFS's guide says what is quoted above, in the old copy that was read. Linux's client refuses a lease for which it has no delegation (`nfs4_add_lease`). The RFCs' text on `REMOVE` could not be opened, so what is said of them is unchecked.
- **The case runs on a local disk, where the two histories can be told apart.** Its node lacks `CAP_LEASE`, and keeps `CAP_CHOWN`. In a run with those rights, a lease on another user's file failed with `EACCES`.
  Once the file had been given to the caller, the lease was refused while a writer had it open, and granted afterwards. An inotify watch also told of a write to the removed file.
  So the case could be made to pass with nothing gained on NFS. That would help only a node without `CAP_LEASE`, which `deploy/tine.service` grants.
- The table shows that the write cannot always be *kept*. It does not show that it cannot be *refused*, which the case also accepts. Linux's server checks permissions at each NFSv4 write, and lets the file's owner through (`nfs4_check_file`).
  [Taking them away](file-servers.md#descriptors-that-stay-open) was rejected for that, but Tine could first give the old file to another user. Late writes should then fail, and reads go on.
  That needs an export that lets the node change owners, would not stop root, and says nothing of other servers. It was not tried.
- "Usually fails with `ESTALE`" is not to be relied on with NFSv4. A thread among that server's developers says that its handle stays valid until the client closes the file, whichever client removes it. The loss is then silent.

## `CURRENT_CATALOG` in a text that a real database computes

`test/bugs/sql/B-current-catalog-in-a-real-databases-function-is-the-servers-name`

Two siblings each have a database called `test` on one server. A function in each executes `'SELECT CURRENT' || '_CATALOG'`, or a text from a table.

- The answer cannot be right in both. The word is grammar: it becomes a `SQLValueFunction`, for which the executor calls the C function `current_database` directly, with no look at `pg_proc` or at anyone's rights. That returns `pg_database.datname`, which is unique on a server.
- The statement cannot be refused. Its text exists only inside the backend, no event trigger fires for a query, and the hooks that see one need a C extension.
- Nothing shows it afterwards. The name may be compared, hashed or stored, and never reach the door.

What is left is to refuse `EXECUTE` and `query_to_xml` altogether, which nearly every application's migrations use. The door refuses the word where a statement's own text shows that it is code: in a quoted body, and in a string that parses as a statement,
alone or with those that `||` joins to it, as in `'SELECT ' || 'CURRENT_CATALOG'`.

A second reader agrees with the three points, for a text that the server computes or reads from a table. The second point fails for a parameter, whose bytes do pass the door. In its place:

- The door cannot tell whether a parameter is code. `SELECT handle($1)` with `SELECT CURRENT_CATALOG` is the same bytes whether `handle` executes its argument or logs it, and a row of a table may decide which. `INSERT INTO log VALUES ($1)` is no different, since a trigger may execute the value.
- So a rule on the bytes also refuses the value as data. For a literal there is a way on, which is to pass a parameter. For a parameter there would be none short of changing the data, and a log of queries could not be kept.

This shows that no refusal of parameters is narrow. A wide one is possible, and was not built. The same holds for a text that an expression makes from literals in any other way, as by `concat`, `reverse` or a cut through the word: the door would have to evaluate SQL, and then still not know what becomes of the result.

Strings were at first judged by their first word. That refused prose such as `'Update the current_catalog page'`, and missed a statement after a comment, or with `\n` before the word.

## Writes with all triggers off

`test/bugs/sql/B-a-fork-reads-mains-new-rows-until-the-audit-if-all-triggers-are-off`

A superuser sets `event_triggers = off`, disables a table's triggers, and writes. No code of Tine's runs, so only a reader can notice before the audit does.

One way was tried by hand, on one table. Its live view called an `IMMUTABLE` function that looks at `pg_trigger`. The planner calls that, and `ALTER TABLE` has every plan made again.
The fork's next read failed with `0A000`, as it should, for about 26 µs in each planning.

That alone is no whole fix, since the superuser can turn the triggers on again. It has [since been built](bugs/a-fork-read-mains-new-rows-while-all-triggers-were-off.md), with the rest.
