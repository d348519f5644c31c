-- Statements that give another server the generations and positions of branch $1 up to snapshot $2, and the belongings
-- of its lineage $3, apart from those in $4. A type was made after those that it contains.
(SELECT format('SELECT tine.receive(%L, %L, %s, %L)', kind, name, branch, definition)
 FROM (SELECT * FROM tine.belongings WHERE branch = ANY ($3) AND concat_ws(' ', name, branch) NOT IN (SELECT unnest($4::text[])) OFFSET 0) b,
    tine.define_belonging(kind, name) definition
 WHERE definition IS NOT NULL ORDER BY kind, CASE kind WHEN 'annex' THEN name::regnamespace::oid END)
UNION ALL
SELECT format('DELETE FROM tine.schemas WHERE branch = %s; INSERT INTO tine.schemas (branch, from_xid, to_xid, generation) VALUES %s', $1::int8,
    string_agg(format('(%s, %L, %L, %L)', branch, from_xid, tine.end_in(to_xid, $2::text::pg_snapshot), generation), ', '))
FROM tine.schemas WHERE branch = $1 AND pg_visible_in_snapshot(from_xid, $2::text::pg_snapshot) HAVING count(*) > 0
UNION ALL
SELECT format('DELETE FROM tine.positions WHERE branch = %s; INSERT INTO tine.positions (sequence, branch, from_xid, to_xid, real) VALUES %s', $1::int8,
    string_agg(format('(%s, %s, %L, %L, %s)', sequence, branch, from_xid, tine.end_in(to_xid, $2::text::pg_snapshot), real), ', '))
FROM tine.positions WHERE branch = $1 AND pg_visible_in_snapshot(from_xid, $2::text::pg_snapshot) HAVING count(*) > 0
