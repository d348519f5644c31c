# A bucket that keeps versions

## The problems

Attach copies nothing, so a fork's view of an object points into the real key. A direct write to that key made it unreadable in every fork that saw it, although a versioned bucket still had the bytes.
The same bucket kept every blob that reclaim deleted, and the manual forbade the lifecycle rule that would clear them.

## Reading what was overwritten

| Option | Outcome |
|---|---|
| Store each object's version id at attach | A new stored format, and 32 bytes more for each of ten million objects. Objects that 0.5.0 attached would need a migration, which must find their versions by ETag anyway. A rule for noncurrent versions can expire the pinned one. |
| Copy every object at attach | Doubles the bucket, and attach takes days. |
| When the current object has another ETag, list the key's versions and take one with the old | Chosen. |

An ETag is what every read of an original is already conditional on, so this trusts nothing new. It covers what any release attached, and objects from before versioning was turned on. It costs
nothing until an object is overwritten, and then one listing on each node. It needs the right to list versions, and `status` says so if that is missing.

A version is no safe place, since most versioned buckets expire them. So whatever notices the change (a read, the background comparison, write-back or a rescan) copies the version into the blobs that its extents already name, under
that version's own encryption. From then on it is reclaimed like any preserved original. A rule runs after a day at the least, and a comparison of ten million objects takes 2.8 hours.

A wrong guess: `If-Match` with a version id seemed harmless. SeaweedFS tests it against the current version, and refused every such read. The reply's ETag is compared instead.

## What reclaim leaves

| Option | Outcome |
|---|---|
| Delete each blob's version | The documented backup of a bucket is a point in time, and would lose its blobs within seconds. |
| Add a rule to the bucket | One put replaces all of a bucket's rules, with no condition, and Tine cannot know how old a backup may be. |
| Read the rules, and warn until one clears `.tine/` | Chosen. |

The same reading finds a rule that would expire or archive current blobs, as any rule with no prefix does. That loses acknowledged writes, so attach refuses it.

## A tag that is set during write-back

No condition covers tags, but with versions the displaced object can be looked at afterwards.

| Option | Outcome |
|---|---|
| Copy the new tags to the new version | That is a second unconditional write, which can overwrite a third party's tags for good. And `scan=clean` would vouch for contents that were never scanned. |
| Only report it | The real object has still lost its tag. |
| Delete the version that write-back has just made | Chosen at first; now it is [covered](#what-a-second-reader-found) instead. The tagged object is current again, and the path is listed as diverged, just as if the tag had come a moment sooner. The tree does the same when it puts a file back. |

It costs a listing and a `HEAD` for each replaced or removed object, in versioned buckets only. For the others, see [limits-of-the-stores.md](limits-of-the-stores.md).

## What a second reader found

Other writers were let in between the put and the look at what it had displaced.

| They | What happened | Now |
|---|---|---|
| Tag the new version too | It was deleted with that tag, for good. | It stands, and the path is listed as diverged. |
| Tag only the new version | The `HEAD` after the put took that tag for Tine's own, and the next write-back dropped it. This needs no versions. | The ledger records the tags that were written. |
| Put the old contents again | Their version was taken for the displaced one, which was looked up by ETag, and Tine deleted its own from the history. | Tine's must be the current version, and the displaced one is the next below. |
| Nothing; a put that changes only labels is repeated by the SDK | It displaced itself, and was reported as an outside change. | Equal versions are no objection. |

A delete's version must also be listed as a delete marker, so a server that answers with the id of the version that it removed cannot make Tine destroy that.

No condition covered the deletion either, so a tag that was set on Tine's version during that one request went with it. Now no version is deleted, bar a delete marker, which takes no tags. The displaced version is put again above
Tine's, by the same conditional put as any write-back. A tag that is set during that put stays on Tine's version, which the log and `status` name: two versions were tagged, and only one can be current.
The price is one more upload of the object, and a new time of modification, in a race that is rare. A server-side copy would be cheaper, but would be a second way to carry over ACLs, locks, checksums and parts.

## Tests

`internal/ops/attach/versions_test.go` runs against SeaweedFS. `TestLifecycleRulesAreJudged` has the rules. Neither AWS nor GCS was run.
