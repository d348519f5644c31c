-- Gives each of branches $2 a marker with the snapshot of marker $1.
WITH twins AS (
    INSERT INTO tine.markers (snapshot, read, branch) SELECT snapshot, read, unnest($2::int8[]) FROM tine.markers WHERE id = $1
    RETURNING branch, id),
drawn AS (INSERT INTO tine.draws SELECT id, tine.readings(ARRAY[branch]) FROM twins)
TABLE twins ORDER BY branch
