{{/* What stands in for an index that a branch has added to one of main's tables. See sideindex.go. */}}

{{/* Self is a view of the entries, and of the snapshot of main that they cover.
     The index's expressions are a branch's text, so the entries belong to a role with little more than a branch's rights, which writes them. */}}
{{define "side index"}}{{$columns := .Arg.Columns}}{{$key := index .Keys 0}}
CREATE UNLOGGED TABLE {{.Self}}_entries AS SELECT {{$key.Field}} AS tine_key {{each $columns ", @field"}} FROM {{.Live}} WITH NO DATA;
CREATE UNLOGGED TABLE {{.Self}}_covered (snapshot pg_snapshot NOT NULL);
CREATE VIEW {{.Self}} AS SELECT * FROM {{.Self}}_entries WHERE tine_run.sealed();
GRANT SELECT ON {{.Self}}, {{.Self}}_covered TO {{.Role}};
CREATE VIEW {{.Self}}_source AS SELECT {{$key.Field}} AS tine_key {{each $columns ", @field"}} FROM {{.Live}};
GRANT SELECT ON {{.Self}}_source TO {{.Role}}_indexes;
ALTER TABLE {{.Self}}_entries OWNER TO {{.Role}}_indexes;

CREATE PROCEDURE {{.Self}}_write() LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO {{.Self}}_entries SELECT * FROM {{.Self}}_source r WHERE NOT EXISTS (
        SELECT FROM {{.Self}}_entries e WHERE e.tine_key {{$key.Equal}} r.tine_key AND record_image_eq(ROW({{list $columns "e.@field"}}), ROW({{list $columns "r.@field"}})));
    IF NOT EXISTS (SELECT FROM pg_index WHERE indrelid = '{{.Self}}_entries'::regclass) THEN
        CREATE INDEX ON {{.Self}}_entries {{.Arg.Using}};
    END IF;
END $$;

CREATE PROCEDURE {{.Self}}_fill(cut pg_snapshot) LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '100ms' SET jit = off AS $$
DECLARE
    plan jsonb;
    wanted numeric; -- bytes, of the entries and their index, as the planner estimates them
BEGIN
    EXPLAIN (FORMAT JSON) SELECT r.{{$key.Field}} {{each $columns ", r.@field"}} FROM {{.Live}} r INTO plan;
    wanted := 2 * (plan #>> '{0,Plan,Plan Rows}')::numeric * (32 + (plan #>> '{0,Plan,Plan Width}')::numeric);
    IF NOT pg_try_advisory_xact_lock(hashtext('tine side index'), '{{.Self}}'::regclass::int)
       OR EXISTS (SELECT FROM {{.Self}}_covered WHERE tine_run.covers(snapshot, cut))
       OR greatest(wanted - pg_total_relation_size('{{.Self}}_entries'), 0) + (SELECT sum(pg_total_relation_size(oid)) FROM pg_class WHERE relname ^@ 'side_index' AND relkind = 'r' AND relpersistence = 'u') > {{.Arg.Room}} THEN
        RETURN;
    END IF;
    DELETE FROM {{.Self}}_covered;
    INSERT INTO {{.Self}}_covered VALUES (tine.main_shown()); -- first: a live row that this sees is still live for the entries, or is history
    PERFORM tine.run_as('{{.Role}}_indexes', 'CALL {{.Self}}_write()');
END $$
{{end}}

{{/* Main's rows are found by their keys if the side index covers the cut and gives few, and otherwise as if there were none. */}}
{{define "indexed aside"}}{{$c := .Arg.Source}}{{$side := .SideIndex .Arg.Aside.Index}}{{$key := index .Keys 0}}
WITH tine_found (keys) AS MATERIALIZED (
    SELECT pg_catalog.array_agg(tine_key) FROM (SELECT tine_key FROM {{$side}} u WHERE {{.Arg.Aside.Condition}} LIMIT {{.Arg.Aside.Most}}) found
    HAVING pg_catalog.count(*) < {{.Arg.Aside.Most}} AND EXISTS (SELECT FROM {{$side}}_covered WHERE tine_run.covers(snapshot, {{$c.Cut}}))
)
SELECT * FROM ({{template "few" .}} AND (u.tine_layer <> 0 OR u.{{$key.Field}} {{$key.Equal}} ANY ((TABLE tine_found)::{{$key.Stored}}[]))) found WHERE EXISTS (TABLE tine_found)
UNION ALL
SELECT * FROM ({{template "many" .}}) unaided WHERE NOT EXISTS (TABLE tine_found)
{{end}}

{{/* The "probe" of a unique index. The side index says where in main's table to look, and the other layers are read whole. */}}
{{define "probe aside"}}{{$u := .Arg}}{{$side := .SideIndex $u.Side}}{{$key := index .Keys 0}}
CREATE FUNCTION {{.Self}}_keys(tine_new {{.Row}}) RETURNS {{$key.Stored}}[] {{template "definer"}} STABLE AS $$
BEGIN
    IF tine_run.gate() AND EXISTS (SELECT FROM {{$side}}_covered WHERE tine_run.covers(snapshot, tine_run.field(5)::pg_snapshot)) THEN
        RETURN ARRAY(SELECT e.tine_key FROM {{$side}}_entries e, LATERAL (SELECT {{list $u.Side.Columns "e.@field AS @name"}}) tine_t WHERE {{$u.Matches}} LIMIT 1000);
    END IF;
    RETURN NULL;
END $$;
ALTER FUNCTION {{.Self}}_keys OWNER TO {{.Role}}_indexes;

CREATE FUNCTION {{.Self}}(tine_new {{.Row}}, tine_old {{.Row}}) RETURNS {{.Row}} LANGUAGE plpgsql STABLE AS $$
DECLARE
    tine_keys {{$key.Stored}}[] := {{.Self}}_keys(tine_new);
    tine_found {{.Row}};
BEGIN
    IF (cardinality(tine_keys) < 1000) IS NOT TRUE THEN
        RETURN {{$u.Unaided}}(tine_new, tine_old);
    END IF;
    FOR tine_found IN SELECT * FROM (
        SELECT * FROM {{.Need "rewritten"}}
        UNION ALL SELECT * FROM {{.ByKey}} tine_t WHERE cardinality(tine_keys) > 0 AND tine_t.{{quote $key.Name}} {{$key.Equal}} ANY (tine_keys) {{$u.Barrier}}
    ) tine_t WHERE CASE WHEN {{$u.Covered}} THEN {{$u.Matches}} END LOOP
        CONTINUE WHEN {{all .Keys "tine_found.@name @equal tine_old.@name"}};
        RETURN tine_found;
    END LOOP;
    RETURN NULL;
END $$
{{end}}

{{/* The rows that the branch sees, and that are not in main's table as it is now. */}}
{{define "rewritten"}}
CREATE VIEW {{.Self}} AS {{template "keyed rows" .With (.Context.Probing "")}} AND u.tine_layer <> 0;
GRANT SELECT ON {{.Self}} TO {{.Role}}
{{end}}
