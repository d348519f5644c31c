# A node that was cut off was taken to have no sessions

**How it showed.** With a node cut off from its peers and not from the database, `pg_locks` left out its locks after 15 s. After `DROP DATABASE … WITH (FORCE)` had returned, a session there read the old rows and had an insert acknowledged.

**Found by.** An independent test of clients' records under faults (a model's).

**Cause.** Silence towards peers was taken for silence towards the database. The drop passed over the silent node, and did not wait for the fence.

**Fix.** A census passes over a node only if the branch's server has no keeper of its either. A drop waits for its fence, as a discard does.

**Test.** `sql/B-pg-locks-leaves-out-the-locks-of-a-node-that-is-cut-off-from-its-peers`, `sql/B-a-dropped-database-still-answers-through-a-node-that-is-cut-off`

**Cost.** For as long as such a partition lasts, `pg_stat_activity` and `pg_locks` fail in the branches of each server that the node reaches. `DROP DATABASE` waits for one fence.
