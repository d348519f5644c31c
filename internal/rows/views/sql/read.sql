{{/* Every version of every row. Each arm is a bare table, so that PostgreSQL
flattens the union and can use an index in each, in joins too. The role
has no right to it, and the guard keeps out those who may read everything. */}}
{{define "layers"}}CREATE VIEW {{.Self}} AS SELECT * FROM ({{template "all layers" .}}) r WHERE tine_rows.guard() AND {{.CheckRecorded}}{{end}}
{{define "all layers"}}
{{- if not .Private}}
{{template "version layer" .}} WHERE false{{/* locks the versions first: see tine.exclude_readers */}}
UNION ALL
SELECT 0, {{template "main"}}, NULL, NULL, false, tid '(0,0)', tine_ctid, tine_xmin {{each .All ", @main"}}
FROM {{.Live}} r
UNION ALL
SELECT 1, {{template "main"}}, tine_from, tine_to, tine_absent, tid '(0,0)', ctid, NULL{{with .Recorded}}, {{.}}{{end}} FROM {{.History}} r
UNION ALL
{{- end}}
{{template "version layer" .}}
{{end}}
{{define "version layer"}}
SELECT 2 AS tine_layer, tine_branch, tine_from, tine_to, tine_deleted, ctid AS tine_place, ctid AS tine_ctid,
       NULL{{if .Private}}::xid{{end}} AS tine_xmin {{each .All ", @version AS @field"}}
FROM {{.Versions}} r
{{- end}}

{{/* As a layer, main comes after every shortcut. */}}
{{define "main"}}'-9223372036854775807'::int8{{end}}

{{/* The table as the branch sees it, and its row type. */}}
{{define "rows"}}
CREATE VIEW {{.Self}} AS {{template "all rows" .}};
GRANT SELECT ON {{.Self}} TO {{.Role}}
{{end}}

{{/* The same for a statement that wants a few rows of a keyed table. */}}
{{define "probed"}}
CREATE VIEW {{.Self}} AS {{template "keyed rows" .With (.Context.Probing .Arg)}};
GRANT SELECT ON {{.Self}} TO {{.Role}}
{{end}}

{{define "placed"}}
CREATE VIEW {{.Self}} AS SELECT *, {{.HolderOID "tine_t"}} AS tableoid FROM ({{template "all rows" .WithPlace}}) tine_t;
GRANT SELECT ON {{.Self}} TO {{.Role}}
{{end}}

{{/* The same with the place of each row in its layer, by which some blocks can be read alone. */}}
{{define "blocks"}}
CREATE VIEW {{.Self}} AS {{template "all rows" .WithBlocks}};
GRANT SELECT ON {{.Self}} TO {{.Role}}
{{end}}

{{define "all rows"}}{{if .Key}}{{template "keyed rows" .With .Context}}{{else if or .PartitionBy .Spread}}{{template "ledger rows" .}}{{else}}{{template "flat ledger rows" .}}{{end}}{{end}}
{{define "place"}}{{if .Placed}}, tine_run.place(tine_layer, tine_ctid) AS ctid{{else if .Blocks}}, tine_ctid{{end}}{{end}}

{{/* The CASE folds away in each arm. Under it, an EXISTS is not made a join: the
planner chooses between probing the versions for each row and hashing them once.
OFFSET 0 keeps it from hashing the history, which only recent rows need. Branch
ids rise, so the nearer of two layers has the greater id. */}}
{{define "keyed rows"}}{{$c := .Arg}}
SELECT {{list .All "u.@field AS @name"}} {{template "place" .}} FROM {{.Window $c "layers"}} u
WHERE {{$c.Gate}} AND NOT u.tine_deleted
  AND (true OR EXISTS (SELECT FROM {{.Window $c "versions"}} s)){{/* locks the versions before the history */}}
  AND CASE u.tine_layer
{{- if not .Private}}
    WHEN 0 THEN {{$c.Old "u"}} OR NOT EXISTS (
        SELECT FROM {{.Window $c "history"}} h WHERE {{all .Keys "h.@field @equal u.@field"}} AND {{$c.After "h"}} {{if not $c.Dense}}OFFSET 0{{end}})
    WHEN 1 THEN {{$c.AllKept "u"}}
{{- end}}
    WHEN 2 THEN {{$c.Sees "u"}}{{.Steer $c.Seek "u"}} END
  AND CASE u.tine_layer
    WHEN 2 THEN u.tine_branch = {{$c.Branch}}
{{- if $c.Dense}} OR NOT EXISTS (
        SELECT FROM {{.Window $c "versions"}} s WHERE {{all .Keys "s.@field @equal u.@field"}} AND {{$c.Nearer.Sees "s"}}){{/* which can be hashed */}}
{{- end}} OR NOT EXISTS (
        SELECT FROM {{.Window $c "versions"}} s WHERE {{all .Keys "s.@field @equal u.@field"}} AND {{$c.Sees "s"}} AND s.tine_branch > u.tine_branch {{$c.Unhashed}})
    ELSE NOT EXISTS (
        SELECT FROM {{.Window $c "versions"}} s WHERE {{all .Keys "s.@field @equal u.@field"}} AND {{$c.Sees "s"}} {{$c.Unhashed}}) END
{{end}}

{{/* Without a key, each entry adds or removes one copy of a whole row. Rows that
nothing removes need no counting. */}}
{{define "ledger rows"}}{{$c := .Context}}
WITH entries AS NOT MATERIALIZED (
    SELECT u.*, {{.Image "u.@field"}} AS tine_row FROM {{.Need "layers"}} u
    WHERE {{$c.Gate}} AND CASE u.tine_layer WHEN 0 THEN true WHEN 1 THEN {{$c.After "u"}} ELSE {{$c.Sees "u"}} END
), removed AS MATERIALIZED (
    SELECT tine_row, count(*) AS tine_copies FROM entries WHERE tine_deleted GROUP BY tine_row
)
SELECT {{list .All "e.@field AS @name"}} {{template "place" .}} FROM entries e
WHERE NOT tine_deleted AND (NOT EXISTS (SELECT FROM removed) OR NOT EXISTS (SELECT FROM removed r WHERE r.tine_row = e.tine_row))
UNION ALL
SELECT {{list .All "@field"}} {{template "place" .}} FROM (
    SELECT *, row_number() OVER (PARTITION BY tine_row {{if .Placed}}ORDER BY tine_layer DESC, tine_ctid DESC{{end}}) AS tine_copy
    FROM entries JOIN removed USING (tine_row)
    WHERE NOT tine_deleted AND EXISTS (SELECT FROM removed)
) numbered WHERE tine_copy > tine_copies
{{end}}

{{/* The same as one union, whose layers can be read by index and in order. It needs a ctid to tell rows apart, which partitions do not give.
What main has added cancels only recent rows and history, so the other rows need no test unless the lineage has removed some. */}}
{{define "flat ledger rows"}}{{$c := .Context}}
SELECT {{list .All "u.@field AS @name"}} {{template "place" .}} FROM {{.Need "layers"}} u
WHERE {{$c.Gate}} AND NOT u.tine_deleted AND CASE u.tine_layer WHEN 0 THEN true WHEN 1 THEN {{$c.After "u"}} ELSE {{$c.Sees "u"}} END
  AND ((u.tine_layer = 2 OR u.tine_layer = 0 AND {{$c.Old "u"}}) AND NOT EXISTS (SELECT FROM {{.Versions}} s WHERE s.tine_deleted AND {{$c.Sees "s"}})
       OR (u.tine_layer, u.tine_ctid) NOT IN (SELECT * FROM {{.Need "cancelled"}}()))
{{end}}

{{/* The entries that others remove: first those that main has added since the cut, and then the nearest of the rest.
A row host does not know who wrote a row without a key, so there any of them may be recent. */}}
{{define "cancelled"}}{{$c := .Variables}}
CREATE FUNCTION {{.Self}}() RETURNS TABLE (layer int, place tid) {{template "definer"}} STABLE ROWS 10
SET enable_nestloop = off SET enable_mergejoin = off AS $$
DECLARE
    tine_own int8 := tine_run.verified_branch();
    tine_branches int8[] := tine_run.field(3);
    tine_snapshots pg_snapshot[] := tine_run.field(4);
    tine_cut pg_snapshot := tine_run.field(5);
    tine_age int := {{$c.Age}};
    tine_removes bool := EXISTS (SELECT FROM {{.Versions}} s WHERE s.tine_deleted AND {{$c.Sees "s"}});
BEGIN
    IF NOT tine_removes {{if not .Private}}AND NOT EXISTS (SELECT FROM {{.History}} h WHERE h.tine_absent AND {{$c.After "h"}}){{end}} THEN
        RETURN;
    END IF;
    RETURN QUERY WITH entries AS NOT MATERIALIZED (
        SELECT tine_layer, tine_ctid, tine_deleted, {{.Image "u.@field"}} AS tine_row,
            tine_layer = 1 OR tine_layer = 0 AND tine_run.precedes(tine_xmin, {{$c.Horizon}}, tine_age) IS NOT TRUE AS tine_recent
        FROM {{.Need "layers"}} u WHERE CASE u.tine_layer WHEN 0 THEN true WHEN 1 THEN {{$c.After "u"}} ELSE {{$c.Sees "u"}} END
    ), removed AS (
        SELECT tine_row, count(*) FILTER (WHERE tine_layer = 1) AS tine_by_main, count(*) FILTER (WHERE tine_layer = 2) AS tine_by_lineage
        FROM entries WHERE tine_deleted GROUP BY tine_row
    ), marked AS (
        SELECT *, tine_recent AND row_number() OVER (PARTITION BY tine_row, tine_recent ORDER BY tine_layer DESC, tine_ctid DESC) <= tine_by_main AS tine_added
        FROM entries JOIN removed USING (tine_row) WHERE NOT tine_deleted AND (tine_removes OR tine_recent)
    )
    SELECT tine_layer, tine_ctid FROM (
        SELECT *, row_number() OVER (PARTITION BY tine_row, tine_added ORDER BY tine_layer DESC, tine_ctid DESC) AS tine_copy FROM marked
    ) numbered WHERE tine_added OR tine_copy <= tine_by_lineage;
END $$
{{end}}

{{/* The row with the key of tine_row, or NULL. */}}
{{define "find"}}{{$c := .Variables}}
CREATE FUNCTION {{.Self}}(tine_row {{.Row}}) RETURNS {{.Row}} {{template "definer"}} STABLE AS $$
DECLARE
    tine_own int8 := tine_run.verified_branch();
    tine_branches int8[] := tine_run.field(3);
    tine_snapshots pg_snapshot[] := tine_run.field(4);
    tine_cut pg_snapshot := tine_run.field(5);
    tine_found {{.Row}};
BEGIN
    SELECT {{list .All "@field"}} INTO tine_found FROM (
        (SELECT r.tine_deleted {{each .All ", @version AS @field"}} FROM {{.Versions}} r
         WHERE {{all .Keys "r.@field @equal tine_row.@name"}} AND {{$c.Sees "r"}} ORDER BY r.tine_branch DESC LIMIT 1)
    {{- if not .Private}}
        UNION ALL
        SELECT false {{each .All ", @main"}} FROM {{.Live}} r
        WHERE {{all .Keys "r.@field @equal tine_row.@name"}} AND ({{$c.Old "r"}} OR NOT EXISTS (
            SELECT FROM {{.History}} h WHERE {{all .Keys "h.@field @equal tine_row.@name"}} AND {{$c.After "h"}}))
        UNION ALL
        SELECT false{{with .Recorded}}, {{.}}{{end}} FROM {{.History}} r
        WHERE {{all .Keys "r.@field @equal tine_row.@name"}} AND {{$c.Kept "r"}} AND NOT r.tine_absent
        LIMIT 1
    {{- end}}
    ) nearest WHERE NOT tine_deleted;
    RETURN CASE WHEN tine.sees_rewrites() AND FOUND THEN tine_found END;
END $$
{{end}}

{{/* A row for which a query of the user's tables holds, or NULL. */}}
{{define "probe"}}
CREATE FUNCTION {{.Self}}({{.Arg.Parameter}}, {{.Row}}) RETURNS {{.Row}} LANGUAGE plpgsql STABLE AS $$
#variable_conflict use_column
DECLARE
    tine_found {{.Row}};
BEGIN
    FOR tine_found IN {{.Statement .Arg}} LOOP
    {{- with .Arg.Except}}
        CONTINUE WHEN {{.}};
    {{- end}}
        RETURN tine_found;
    END LOOP;
    RETURN NULL;
END $$
{{end}}

{{define "definer"}}LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp{{end}}
