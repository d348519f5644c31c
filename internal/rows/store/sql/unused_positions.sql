-- Statements that drop the positions that a branch left before the horizon, and that no cut of it sees.
SELECT format('SELECT tine.drop_annex(%L); DELETE FROM tine.positions WHERE (sequence, branch, to_xid) = (%s, %s, %L)',
    relnamespace::regnamespace, p.sequence, branch, to_xid)
FROM tine.positions p JOIN tine.sequences s ON s.sequence = real JOIN pg_class c ON c.oid = local
WHERE pg_visible_in_snapshot(to_xid, $1::text::pg_snapshot) AND branch NOT IN (SELECT branch FROM tine.mirrors)
  AND NOT EXISTS (SELECT FROM tine.markers m WHERE m.branch = p.branch AND m.branch > 1 AND tine.current_in(snapshot, from_xid, to_xid))
