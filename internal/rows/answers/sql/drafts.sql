{{/* What stores drafts, as one transaction. See store.go. */}}

{{/* The branches $1 that may not write to the tables $2 now. The others' writers are kept out from here on. */}}
{{define "admit"}}
SELECT branch FROM unnest($1::int8[], $2::int8[], $3::int8[]) d (branch, tbl, discards)
WHERE (SELECT set_config('lock_timeout', '5ms', true) IS NOT NULL AND tine.lock_commit() IS NOT NULL)
  AND (tine_run.write_alone(branch) AND tine_run.begin_directly(branch, tbl, '', discards)) IS NOT TRUE
{{end}}

{{/* A version that has marks is left open, since its next would lose them. The comments keep each schema's types apart. */}}
{{define "close"}}/* {{.Generation}} */
UPDATE {{.Versions}} SET tine_to = pg_current_xact_id()
WHERE tine_branch = $1 AND tine_to = '{{.Open}}' AND tine_extra IS NULL {{range $i, $c := .KeyColumns}} AND {{.Field}} = {{$.Param $i 2}}{{end}}
{{end}}

{{define "add"}}/* {{.Generation}} */
INSERT INTO {{.Versions}} (tine_branch {{range .Held}}, {{.Field}}{{end}}) VALUES ($1 {{range $i, $c := .Held}}, {{$.Param $i 2}}{{end}})
{{end}}

{{define "bury"}}/* {{.Generation}} */
INSERT INTO {{.Versions}} (tine_branch, tine_deleted {{range .KeyColumns}}, {{.Field}}{{end}}) VALUES ($1, true {{range $i, $c := .KeyColumns}}, {{$.Param $i 2}}{{end}})
{{end}}

{{define "use"}}
INSERT INTO tine.uses VALUES ($1, $2, pg_backend_pid(), $3, true, tine.next_order())
ON CONFLICT ON CONSTRAINT uses_pkey DO UPDATE SET (value, called, at) = (excluded.value, excluded.called, excluded.at)
{{end}}

{{/* $3 keys of the sequence $1 beyond $4, for the branch $6, whose cut of main is $5. $2 are the markers of its cuts, with that one's last.
It gives no row unless that is the usual case of tine_run.draw_directly. */}}
{{define "reserve"}}
WITH drawn AS MATERIALIZED (
    SELECT peak, file, held, pg_sequence_last_value(peak) AS furthest, -- in this order
        set_config('tine.context', '||||' || $5, true), -- a row host renews its block of keys by that field
        ARRAY(SELECT tine.draw($1) FROM generate_series(1, $3::int)) AS keys
    FROM (SELECT (reading ->> 2)::int8 AS file, to_regclass('tine_run.peak_' || $1::oid) AS peak,
              greatest((reading ->> 0)::int8, tine.furthest_taken($1, 1, $6, markers)) AS held
          FROM CAST($2::text AS int8[]) markers, tine.reading(markers[cardinality(markers)], $1) reading OFFSET 0) r
    WHERE file = tine.sequence_file($1) AND NOT EXISTS (SELECT FROM tine.positions WHERE sequence = $1)
)
SELECT keys, tine.next_order() FROM drawn
WHERE CASE WHEN keys[1] > greatest(held, furthest >> 16, $4::int8) AND keys[$3] <= 1::int8 << 46 AND furthest & 65535 = file & 65535 AND file = tine.sequence_file($1)
           THEN setval(peak, (keys[$3] << 16) | (file & 65535)) > 0 END
{{end}}
