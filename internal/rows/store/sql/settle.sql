-- Returns whether a held merge has landed, and fixes that answer. It always writes, so its commit takes the merge's own to a standby.
WITH forgotten AS (
    DELETE FROM tine.outcomes WHERE (merge, xid) IN (SELECT merge, xid FROM tine.outcomes WHERE merge < $3 FOR UPDATE SKIP LOCKED)
)
INSERT INTO tine.outcomes AS o VALUES ($1, $2, false) ON CONFLICT (merge, xid) DO UPDATE SET landed = o.landed RETURNING landed
