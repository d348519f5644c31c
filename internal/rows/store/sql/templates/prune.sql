{{/* Each statement examines what ended in the spans of transaction ids [$1[i], $2[i]).
     $3 and $4 give the epoch of an id: the number of main's kept cuts that do not see it, or -1 past the horizon. $5 are the merges that can be reverted.
     $6 and $7 give an epoch that counts no narrow cut. */}}

{{define "is revertible"}}coalesce(($5::int8[])[width_bucket({{.}}::text::int8, $5::int8[])] = nullif({{.}}::text::int8, 0), false){{end}}

{{define "epoch"}}nullif(($4::int4[])[width_bucket({{.}}, $3::int8[]::text[]::xid8[])], -1){{end}}

{{define "wide epoch"}}nullif(($7::int4[])[width_bucket({{.}}, $6::int8[]::text[]::xid8[])], -1){{end}}

{{define "spans"}}unnest($1::int8[]::text[]::xid8[], $2::int8[]::text[]::xid8[]) span (low, high){{end}}

{{/* A cut needs the first history row of a key that it does not see. A merge needs the last one that it does see, by
     which it knows that version, and the last insertion, by which it knows that the key has another row. The row before a span may have stayed only for being the last.

     A narrow cut, which only a revert reads, needs less. Of a key that its merge did not write, it asks only whether that has been written
     or given another row. So a row that was updated in place can go, once it is not the last; and the last deletion stays with the last insertion. */}}
{{define "prune history"}}
WITH ended AS (
    SELECT low, h.* FROM {{template "spans"}}, LATERAL (
        SELECT ctid AS tine_ctid, tine_to, {{.Fields}} FROM {{.History}} WHERE tine_to >= low AND tine_to < high OFFSET 0) h
), examined AS (
    SELECT tine_ctid FROM ended
    UNION
    SELECT earlier.ctid FROM (SELECT DISTINCT low, {{.Fields}} FROM ended WHERE {{template "epoch" "tine_to"}} > 0) h, LATERAL (
        SELECT ctid FROM {{.History}} other WHERE {{.SameKey}} AND other.tine_to < low ORDER BY other.tine_to DESC LIMIT 3) earlier
)
DELETE FROM {{.History}} h WHERE ctid = ANY (ARRAY(TABLE examined)) AND CASE
    WHEN {{template "epoch" "tine_to"}} = 0 THEN true
    WHEN {{template "epoch" "tine_to"}} IS NULL THEN false
    WHEN {{template "is revertible" "tine_from"}} THEN false
    {{- if .Thins}}
    WHEN CASE WHEN tine_absent OR {{if .Reverts}}tine_place IS NULL OR {{end}}{{template "is revertible" "tine_to"}}
        OR {{template "wide epoch" "tine_from"}} < {{template "wide epoch" "tine_to"}} THEN false
    ELSE EXISTS (
        SELECT FROM ({{template "later rows" .}}) other
        WHERE {{template "wide epoch" "other.tine_to"}} = {{template "wide epoch" "h.tine_to"}} AND NOT {{template "is revertible" "other.tine_to"}}) END THEN true
    {{- end}}
    WHEN {{template "epoch" "tine_from"}} < {{template "epoch" "tine_to"}} THEN false
    WHEN NOT EXISTS (SELECT FROM ({{template "later rows" .}}) other WHERE {{template "epoch" "other.tine_to"}} = {{template "epoch" "h.tine_to"}}) THEN false
    {{- if .Reverts}}
    WHEN NOT tine_absent AND tine_place IS NULL THEN EXISTS (
        SELECT FROM {{.History}} other WHERE {{.SameKey}} AND other.tine_to >= h.tine_to AND other.tine_order > h.tine_order
        AND NOT other.tine_absent AND other.tine_place IS NULL AND {{template "epoch" "other.tine_to"}} = {{template "epoch" "h.tine_to"}})
    {{- end}}
    WHEN NOT tine_absent THEN true
    ELSE EXISTS (
        SELECT FROM {{.History}} other WHERE {{.SameKey}} AND other.tine_order < h.tine_order
        AND {{template "epoch" "other.tine_to"}} = {{template "epoch" "h.tine_to"}})
     AND EXISTS (
        SELECT FROM {{.History}} other WHERE {{.SameKey}} AND other.tine_to >= h.tine_to AND other.tine_order > h.tine_order AND other.tine_absent
        AND {{template "epoch" "other.tine_to"}} = {{template "epoch" "h.tine_to"}}) END
{{end}}

{{/* A few of the rows that follow row h in its key's history. Transaction ids are not in the order of writing. */}}
{{define "later rows"}}
    (SELECT tine_to FROM {{.History}} other WHERE {{.SameKey}} AND other.tine_to >= h.tine_to AND other.tine_order > h.tine_order ORDER BY other.tine_to LIMIT 1)
    UNION ALL SELECT tine_to FROM (
        SELECT tine_to, tine_order FROM {{.History}} other WHERE {{.SameKey}} AND other.tine_to < h.tine_to ORDER BY other.tine_to DESC LIMIT 16
    ) other WHERE other.tine_order > h.tine_order
{{- end}}

{{/* Within an epoch, an addition and a removal of the same row cancel, unless a revert needs one of them.
     It counts the entries that stay, and the removals among them. */}}
{{define "prune ledger"}}
WITH ended AS (
    SELECT h.* FROM {{template "spans"}}, LATERAL (
        SELECT ctid AS tine_ctid, tine_absent, tine_to, {{template "epoch" "tine_to"}} AS epoch, sha256(textsend(ROW({{.Fields}})::text)) AS digest,
            {{template "is revertible" "tine_to"}} AS held
        FROM {{.History}} WHERE tine_to >= low AND tine_to < high OFFSET 0) h
), judged AS (
    SELECT tine_ctid, tine_absent, epoch = 0 OR NOT held AND row_number() OVER (PARTITION BY epoch, digest, held, tine_absent ORDER BY tine_to DESC)
        <= least(count(*) FILTER (WHERE tine_absent) OVER same, count(*) FILTER (WHERE NOT tine_absent) OVER same) AS goes
    FROM ended WHERE epoch IS NOT NULL WINDOW same AS (PARTITION BY epoch, digest, held)
), deleted AS (DELETE FROM {{.History}} WHERE ctid = ANY (ARRAY(SELECT tine_ctid FROM judged WHERE goes)))
SELECT count(*), count(*) FILTER (WHERE NOT tine_absent) FROM judged WHERE NOT goes
{{end}}

{{/* A cut needs the last origin of a key that it sees, unless every cut sees that. So it is with each kind of mark. */}}
{{define "prune origins"}}
WITH ended AS (
    SELECT h.* FROM {{template "spans"}}, LATERAL (
        SELECT ctid AS tine_ctid, tine_xid, tine_after, {{template "epoch" "tine_xid"}} AS epoch, {{.Fields}}
        FROM {{.Origins}} WHERE tine_xid >= low AND tine_xid < high OFFSET 0) h
)
DELETE FROM {{.Origins}} WHERE ctid = ANY (ARRAY(
    SELECT tine_ctid FROM ended WHERE epoch = 0
    UNION ALL
    SELECT earlier.ctid FROM ended h, LATERAL (
        SELECT ctid, tine_xid FROM {{.Origins}} other WHERE {{.SameKey}} AND other.tine_xid < h.tine_xid AND other.tine_after BETWEEN 0 AND h.tine_after
        ORDER BY other.tine_xid DESC LIMIT 1) earlier
    WHERE epoch > 0 AND h.tine_after >= 0 AND {{template "epoch" "earlier.tine_xid"}} = epoch AND NOT {{template "is revertible" "earlier.tine_xid"}}
    UNION ALL
    SELECT earlier.ctid FROM (SELECT * FROM ended WHERE epoch > 0 AND tine_after < -1) h, LATERAL (
        SELECT ctid, tine_xid FROM {{.Origins}} other
        WHERE {{.SameKey}} AND other.tine_xid < h.tine_xid AND other.tine_after = h.tine_after ORDER BY other.tine_xid DESC LIMIT 1) earlier
    WHERE {{template "epoch" "earlier.tine_xid"}} = epoch AND NOT {{template "is revertible" "earlier.tine_xid"}}))
{{end}}

{{define "prune a ledger's origins"}}
DELETE FROM {{.Origins}} WHERE ctid = ANY (ARRAY(
    SELECT h.ctid FROM {{template "spans"}}, LATERAL (
        SELECT ctid FROM {{.Origins}} WHERE tine_xid >= low AND tine_xid < high AND {{template "epoch" "tine_xid"}} = 0 OFFSET 0) h))
{{end}}

{{/* That of version v, which may be a record. See lineage.Records. */}}
{{define "its branch"}}(v.tine_branch % (1::int8 << 61)){{end}}

{{/* $1 is the horizon, and $2 maps each branch to the snapshots of its kept cuts. */}}
{{define "unseen version"}}NOT EXISTS (
    SELECT FROM jsonb_array_elements_text($2::jsonb -> {{template "its branch"}}::text) cut
    WHERE tine.current_in(cut::pg_snapshot, v.tine_from, v.tine_to))
{{- end}}

{{/* $5 are the branches whose cuts $2 has. A mirror's transaction ids are another server's. */}}
{{define "prune closed versions"}}
DELETE FROM {{.Versions}} v
WHERE tine_to <> '9223372036854775807' AND tine_to >= $3::int8::text::xid8 AND tine_to < $4::int8::text::xid8
  AND pg_visible_in_snapshot(tine_to, $1::text::pg_snapshot) AND {{template "unseen version"}}
  AND (tine_branch = ANY ($5::int8[])) IS TRUE AND NOT EXISTS (SELECT FROM tine.mirrors WHERE branch = {{template "its branch"}})
{{end}}

{{/* $3 are branches that have lost a cut or been retired, and $4 the retired among them. */}}
{{define "prune branches"}}
DELETE FROM {{.Versions}} v
WHERE tine_branch = ANY ($3::int8[])
  AND (pg_visible_in_snapshot(tine_to, $1::text::pg_snapshot) OR tine_branch = ANY ($4::int8[])) AND {{template "unseen version"}}
{{end}}
