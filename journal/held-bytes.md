# Counting held bytes

`tine status` summed the sizes of versions, so a file of 64 MiB with twenty one-byte edits, each seen by a fork, counted twenty times.

| Option | Why not |
|---|---|
| Count what each version uploaded | Once the first version is reclaimed, its 64 MiB live on in the edits and count as nothing |
| Scan for distinct blobs when asked | Each scrape of the metrics would cost all that is held |
| Count each blob in every shard that points into it | A file that many forks edit counts once for each shard |

So the record that counts a blob's references also says how many are main's current versions, and the shard's total moves when a blob
starts or stops being held. A fork's write touches no more keys than before. A shard counts only blobs that its own branches
wrote or that a merge brought, so one is counted twice while both a merge's source and its target live in different shards.

Old records have no such fields, and old versions carry sizes. Those are counted the old way until they go, which needs no migration.

## Blobs that wait to be deleted

A blob left the total when its last version went, which can be long before it leaves the store. On a slow file server `status` said that 0 B was held while 10,132 blobs remained.
Now its bytes move to a second total, and leave that when the collector strikes it off. A scan of the suspects was the other way, but a scrape would then cost most when the cluster is furthest behind.
A blob that another shard still uses counts twice until the next collection. Suspects from before this count are not in it.
