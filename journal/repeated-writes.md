# An S3 write that is sent twice

## The problem

An SDK that hears nothing sends its request again. If the network has only held the first attempt back, that can arrive after the client has gone on, and bring back an object that it has removed. A node already refused to commit for a
client whose connection had closed, but the network can hold back the close too.

## Options

The AWS SDKs send one `amz-sdk-invocation-id` with all attempts, and the shards already refuse a repeated id for writes of files.

| Option | Outcome |
|---|---|
| Pass that id to the shard, as it is | Mends the put, and little else. A delete of an absent key writes nothing, so nothing would keep out its first attempt. The same goes for a conditional put that is refused. And a repeated copy could not say which ETag it had made. |
| Keep each answer as a key of the branch | Every deleted key stays in a fork's layer, and counts against its limit on names. |
| Refuse attempts that were signed long ago | A client's clock may be 15 minutes off. |
| Commit the answer with the id, and commit a retry even if it writes nothing | Chosen. |

The first attempt to be committed stands, whether it wrote or was refused, and the others get its answer. A first attempt that writes nothing is not committed. If it is answered there is no other, and
if not, its retry may as well be the one that counts. So a run of deletes of absent keys costs no more than it did.

## For how long

Ids were kept for five minutes, but a signature holds for up to 30 and a body may take an hour. Keeping all for 90 minutes would be 13 million records at 2,500 puts a second. But an attempt can be late only if a later one was answered, and
`amz-sdk-request` numbers them. So only what a retry commits lasts for 90 minutes.

A second reader found a hole in that, with three attempts. The first takes effect and its reply is lost, the second is held back, and the third is answered from the first's record. No retry had committed, so five minutes later the second
could land, after its client had gone on. Now a retry that is answered so makes the record last too.

That left a first attempt that takes effect, whose reply is lost, and whose retry comes over five minutes later, as from a sandbox that was paused. No length of time closes that. A retry is signed afresh, and nothing in it says when its call began.

So the clock is gone. Every answer stays until its branch is dropped, which for a rollout is sooner than 90 minutes were, and costs one record where a lasting one cost two. Main is never dropped, so a branch files its answers
in generations of 2^24 and keeps two: about 1 GB at most, by arithmetic, and 19 days at ten puts a second.

Some bound must stay, unless main's shard is to grow for ever. Ids are random, so once one is forgotten, its retry is the same to Tine as one whose first attempt never arrived. The second must be applied and the first must not, and to refuse
both is to refuse every retry. The manual states the bound as an assumption, and `TestABranchKeepsTwoGenerationsOfAnswers` shows both sides of it.

The id is hashed with the operation, the key and the body's digest, so a client that reuses an id for other contents loses nothing. Headers and tags are left out: a write that differs only in those is taken for a repeat.

## Tests

`TestEachWriteIsAppliedOnce` plays both mishaps for seven kinds of write, through the Go SDK's own retries. `test/bugs/core/B-a-put-that-the-network-held-back-lands-after-its-repeat` does so with boto3.
