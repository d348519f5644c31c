{{/* Gives a materialized view the rows of tine_view_rows. No statement of PostgreSQL's does that, so a superuser
has the catalog call it a table for a moment. Anyone else gets a refresh, which must come to the same rows. */}}
{{define "fill view"}}
DECLARE
    target CONSTANT regclass := {{.Literal}};
BEGIN
    IF current_setting('is_superuser')::bool THEN
        UPDATE pg_class SET relkind = 'r', relhasrules = false, relispopulated = true WHERE oid = target;
        INSERT INTO {{.SQL}} SELECT * FROM pg_temp.tine_view_rows;
        UPDATE pg_class SET relkind = 'm', relhasrules = true WHERE oid = target;
        RETURN;
    END IF;
    REFRESH MATERIALIZED VIEW {{.SQL}};
    IF EXISTS (
        SELECT FROM (SELECT ROW(v.*)::text, 1 FROM {{.SQL}} v UNION ALL SELECT ROW(r.*)::text, -1 FROM pg_temp.tine_view_rows r) entries (image, copies)
        GROUP BY image HAVING sum(copies) <> 0) THEN
        RAISE 'a refresh does not give materialized view % the rows that it had in the branch', target
        USING ERRCODE = 'feature_not_supported', HINT = 'Load the export as a superuser, or refresh the view in the branch and export it again.';
    END IF;
END
{{end}}

{{/* Gives a table the rows of tine_table_rows, with the values of its stored columns. A superuser has the catalog
call those plain for a moment. Anyone else has them computed, which must come to the same values. */}}
{{define "fill table"}}
#variable_conflict use_column
DECLARE
    tine_target CONSTANT regclass := {{.Literal}};
    tine_columns text[];
BEGIN
    IF current_setting('is_superuser')::bool THEN
        WITH plain AS (
            UPDATE pg_attribute SET attgenerated = ''
            WHERE attgenerated = 's' AND attrelid = ANY (tine_target || ARRAY(SELECT relid FROM pg_partition_tree(tine_target))) RETURNING attrelid, attnum)
        SELECT array_agg(ROW(attrelid, attnum)::text) INTO tine_columns FROM plain;
        INSERT INTO {{.SQL}} ({{.Stored}}) OVERRIDING SYSTEM VALUE TABLE pg_temp.tine_table_rows;
        UPDATE pg_attribute SET attgenerated = 's' WHERE atthasdef AND ROW(attrelid, attnum)::text = ANY (tine_columns);
        RETURN;
    END IF;
    INSERT INTO {{.SQL}} {{with .Plain}}({{.}}) OVERRIDING SYSTEM VALUE{{end}} SELECT {{.Plain}} FROM pg_temp.tine_table_rows;
    IF EXISTS (SELECT ROW(r.*)::text FROM pg_temp.tine_table_rows r EXCEPT ALL SELECT ROW({{.Stored}})::text FROM {{.SQL}}) THEN
        RAISE 'the generated columns of % do not come to the values that they had in the branch', tine_target
        USING ERRCODE = 'feature_not_supported', HINT = 'Load the export as a superuser, or update those rows in the branch and export it again.';
    END IF;
END
{{end}}

{{/* The text of an array, given that of each e.element. An array of the same bounds serves as the pattern. */}}
{{define "array text" -}}
CASE WHEN cardinality({{.Array}}) > 0 THEN format(
    (SELECT array_fill('%s'::text, array_agg(array_length({{.Array}}, d) ORDER BY d), array_agg(array_lower({{.Array}}, d) ORDER BY d))::text
     FROM generate_series(1, array_ndims({{.Array}})) d),
    VARIADIC ARRAY(SELECT coalesce('"' || regexp_replace({{.Element}}, E'["\\\\]', E'\\\\\\&', 'g') || '"', 'NULL') FROM (SELECT unnest({{.Array}}) AS element) e))
ELSE {{.Array}}::text END
{{- end}}

{{/* Makes the settings in a JSON literal the database's own, where they would not hold anyway. What the loading client has asked for shows nothing of that. */}}
{{define "set defaults"}}
DECLARE
    wanted record;
BEGIN
    FOR wanted IN SELECT key, value, format('ALTER DATABASE %I SET %I FROM CURRENT', current_database(), key) AS statement
        FROM jsonb_each_text({{.}}) LEFT JOIN pg_settings ON lower(name) = key WHERE value IS DISTINCT FROM reset_val OR source IN ('client', 'user')
        ORDER BY key = 'search_path', key
    LOOP
        BEGIN
            PERFORM set_config(wanted.key, wanted.value, true);
            EXECUTE wanted.statement;
        EXCEPTION WHEN insufficient_privilege OR invalid_parameter_value OR invalid_name OR undefined_object THEN
            RAISE WARNING 'the branch had % = %, which cannot be set here: %', wanted.key, wanted.value, SQLERRM;
        END;
    END LOOP;
END
{{end}}
