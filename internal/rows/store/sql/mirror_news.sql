-- Whether this server has cut $4 of branch $1, whose snapshot is $3; how far its mirror goes, if it has one;
-- and whether the branch changed its schema or set a sequence after $2.
SELECT tine.remembers($4, $3), (SELECT through::text FROM tine.mirrors WHERE branch = $1),
    EXISTS (SELECT FROM (SELECT branch, from_xid FROM tine.schemas UNION ALL SELECT branch, from_xid FROM tine.positions) changes
        WHERE branch = $1 AND tine.is_between(from_xid, $2::text::pg_snapshot, $3::text::pg_snapshot))
