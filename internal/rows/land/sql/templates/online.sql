{{/* Proving constraints on main, and adopting them. Most take a proofQuery. See proofs.go. */}}

{{define "proved rows"}}
SELECT ctid AS tine_ctid {{range .On.KeyColumns}}, {{quote .Name}} AS tine_{{.Field}}{{end}} {{range .Reads}}, {{$.Value . false}} AS {{quote .Name}}{{end}}
FROM {{.On.SQL}}
{{end}}

{{/* A condition on a history: the snapshot does not see the row's writer, or that is the merge. Each part is a search of the index. */}}
{{define "unseen by proof"}}
(tine_to >= pg_snapshot_xmax('{{.Since}}') OR tine_to = ANY (ARRAY(SELECT pg_snapshot_xip('{{.Since}}')) || pg_current_xact_id()))
{{end}}

{{define "gone parents"}}
SELECT DISTINCT {{range $i, $c := .Reads}}{{if $i}}, {{end}}{{($.Referred $i).Field}}{{end}} FROM {{.OnParent.History}} h
WHERE {{template "unseen by proof" .}} AND NOT EXISTS (
    SELECT FROM {{.OnParent.SQL}} p WHERE true {{range .OnParent.KeyColumns}} AND p.{{quote .Name}} {{.Equal}} h.{{.Field}}{{end}} OFFSET 0)
{{end}}

{{define "suspects"}}
SELECT tine_ctid FROM (
{{- if .Whole}}
    {{template "proved rows" .}}
{{- else if not .On.Key}}
    SELECT ctid AS tine_ctid {{range .Reads}}, {{$.Value . true}} AS {{quote .Name}}{{end}} FROM {{.On.History}} WHERE tine_absent AND {{template "unseen by proof" .}}
{{- else}}
    {{template "proved rows" .}} WHERE ctid = ANY ('{{.Suspects}}'::tid[])
    UNION ALL
    SELECT r.* FROM (SELECT DISTINCT {{range $i, $c := .On.KeyColumns}}{{if $i}}, {{end}}{{.Field}}{{end}} FROM {{.On.History}} WHERE {{template "unseen by proof" .}}) h,
        LATERAL (SELECT * FROM ({{template "proved rows" .}}) r WHERE true {{range .On.KeyColumns}} AND r.tine_{{.Field}} {{.Equal}} h.{{.Field}}{{end}} OFFSET 0) r
{{- end}}
{{- if and .Parent (not .Whole)}}
    UNION ALL -- the children of parents that have gone
    SELECT r.* FROM ({{template "gone parents" .}}) h,
    LATERAL (SELECT * FROM ({{template "proved rows" .}}) r
        WHERE true {{range $i, $c := .Reads}} AND h.{{($.Referred $i).Field}} {{index $.Key.Operators $i}} r.{{quote .Name}}{{end}} OFFSET 0) r
{{- end}}
{{- if not .Whole}} OFFSET 0{{end}}
) t WHERE {{.Condition}}
{{- if and .Whole (not .On.Key)}}
UNION ALL SELECT '(0,0)' WHERE NOT EXISTS (SELECT FROM {{.On.SQL}}) -- one row of a ledger stands for all that come later, but none proves nothing
{{- end}}
{{end}}

{{define "breaks check"}}NOT ({{.Check.Expression}}){{end}}

{{define "is null"}}{{quote .NotNull.Name}} IS NOT DISTINCT FROM NULL{{end}}

{{define "is too large"}}({{or .Index.Predicate "true"}}) AND NOT ({{.Index.Fits}}){{end}}

{{define "has no parent"}}
{{range .Reads}}t.{{quote .Name}} IS DISTINCT FROM NULL AND {{end}} NOT EXISTS (
    SELECT FROM {{.OnParent.SQL}} p WHERE true {{range $i, $c := .Reads}} AND p.{{quote ($.Referred $i).Name}} {{index $.Key.Operators $i}} t.{{quote .Name}}{{end}})
{{end}}

{{define "twin keys"}}{{range $i, $k := .Index.Keys}}{{if $i}}, {{end}}{{.Operand .Expression}}{{collate .Collation}}{{end}}{{end}}

{{/* The whole table is grouped. A few rows are looked up, in the index that has been built. */}}
{{define "has a twin"}}
({{or .Index.Built "true"}}) AND
{{- if .Whole}}
({{template "twin keys" .}}) IN (
    SELECT {{template "twin keys" .}} FROM {{.On.SQL}} WHERE {{or .Index.Built "true"}} GROUP BY {{template "twin keys" .}} HAVING count(*) > 1)
{{- else}}
EXISTS (SELECT FROM (SELECT {{template "twin keys" .}} OFFSET 0) tine_own ({{numbered "tine_k" (len .Index.Keys)}}), LATERAL (
    SELECT FROM {{.On.SQL}} WHERE ({{or .Index.Built "true"}})
    {{range $i, $k := .Index.Keys}} AND {{.Operand .Expression}}{{collate .Collation}} {{.Operator}} tine_own.tine_k{{$i}}{{end}} OFFSET 1 LIMIT 1) tine_twin)
{{- end}}
{{end}}

{{define "plan for a whole table"}}
SAVEPOINT proving;
SET LOCAL enable_seqscan = on; SET LOCAL enable_hashjoin = on; SET LOCAL enable_mergejoin = on; SET LOCAL enable_sort = on
{{end}}

{{/* PostgreSQL has no statement that takes a proof on trust. Writing a table's row of pg_class has every session read its constraints and indexes again. */}}
{{define "mark valid"}}
UPDATE pg_constraint SET convalidated = true
WHERE conname = {{.Name}} AND (conrelid = {{.Table}}::regclass OR conrelid IN (SELECT relid FROM pg_partition_tree({{.Table}})));
UPDATE pg_class SET relchecks = relchecks WHERE oid = {{.Table}}::regclass OR oid IN (SELECT relid FROM pg_partition_tree({{.Table}}))
{{end}}

{{/* Gives a prepared index its uniqueness, and its own predicate, whose tree a check constraint lends. It lacks the
     rows that were too large and have since gone, so indcheckxmin keeps it from the snapshots that may see those. */}}
{{define "complete index"}}
UPDATE pg_index SET indisunique = {{.Index.Unique}} WHERE indexrelid = {{.Built}}::regclass;
{{- if .Index.Fits}}
{{if .Index.Predicate}}ALTER TABLE {{.Table}} ADD CONSTRAINT tine_predicate CHECK ({{.Index.Predicate}}) NOT VALID;{{end}}
UPDATE pg_index SET indcheckxmin = true, indpred = (SELECT conbin FROM pg_constraint WHERE conrelid = indrelid AND conname = 'tine_predicate' AND {{ne .Index.Predicate ""}})
WHERE indexrelid = {{.Built}}::regclass;
{{if .Index.Predicate}}ALTER TABLE {{.Table}} DROP CONSTRAINT tine_predicate;{{end}}
{{- end}}
UPDATE pg_class SET relchecks = relchecks WHERE oid = (SELECT indrelid FROM pg_index WHERE indexrelid = {{.Built}}::regclass)
{{end}}

{{/* Takes a list of prepared indexes' names. Only one that is whole has a comment. */}}
{{define "reveal index"}}
DO $$ BEGIN
    IF NOT tine.managed() THEN
        WITH whole AS (
            DELETE FROM pg_description WHERE classoid = 'pg_class'::regclass AND objoid = ANY (ARRAY(SELECT oid FROM pg_class WHERE relname IN ({{.}}))) RETURNING objoid)
        UPDATE pg_index SET indisvalid = true WHERE indexrelid = ANY (ARRAY(TABLE whole));
    END IF;
END $$
{{end}}
