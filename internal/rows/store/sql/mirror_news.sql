-- What is new for the mirrors of branches $1, which go as far as the snapshots $2 and are to have the cuts $4, whose snapshots are $3.
-- For each: whether this server has that cut; how far its own mirror goes, if it has one; whether the branch has changed its schema
-- or set a sequence meanwhile; and the cut's readings, if $6 is not zero. $5 and $6 are as for tine.written_between.
SELECT json_build_object(
    'Branches', (
        SELECT json_agg(json_build_object(
            'Current', tine.remembers(cut, until::text),
            'Archived', (SELECT through::text FROM tine.mirrors WHERE branch = id),
            'Altered', EXISTS (SELECT FROM (SELECT branch, from_xid FROM tine.schemas UNION ALL SELECT branch, from_xid FROM tine.positions) changes
                WHERE branch = id AND tine.is_between(from_xid, since, until)),
            'Readings', coalesce((SELECT tine.all_readings(d) FROM tine.draws d WHERE marker = cut AND $6::int > 0), '{}')) ORDER BY place)
        FROM unnest($1::int8[], $2::text[]::pg_snapshot[], $3::text[]::pg_snapshot[], $4::int8[]) WITH ORDINALITY m (id, since, until, cut, place)),
    'Tables', (SELECT json_agg(t) FROM tine.written_between($1::int8[], $2::text[]::pg_snapshot[], $3::text[]::pg_snapshot[], $5::int8, $6::int) t))
