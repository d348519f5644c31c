{{/* Rows that a merge would tie to another parent, or take from one that stays. The argument is a referenceQuery. */}}

{{define "cascaded"}}
WITH kept AS MATERIALIZED (
    SELECT * FROM ({{template "touched" .AllParents}}) parent
    WHERE weight < 0 {{if not .Parent.Landing.Declined}}AND tine_key = ANY ({{texts .Parent.Landing.Skipped}}){{end}})
SELECT tine_key, 'child', NULL::json FROM ({{template "touched" .Child}}) child
WHERE weight < 0 AND EXISTS (SELECT FROM kept WHERE true {{range $i, $equal := .Operators}} AND kept.k{{$i}} {{$equal}} child.k{{$i}}{{end}})
{{end}}

{{/* A ledger does not say which of its rows the target has written, so there any will do. */}}
{{define "written children"}}
written AS MATERIALIZED (SELECT jsonb_object_agg({{digest .Child.Rows.KeyColumns "w"}}, true) AS keys FROM ({{template "target writes" .Children}})
    {{- if .Children.Respells}} o, LATERAL ({{template "their row" .Children}}){{end}} w)
{{- end}}

{{/* Whether one of those refers to parent o. */}}
{{define "has written children"}}(
    SELECT sum(tine_weight) FROM ({{template "rows" .Child.Rows}}) d
    WHERE {{template "in scope" .Child}} {{if not .Undated}}AND (SELECT keys FROM written) ? {{digest .Child.Rows.KeyColumns "d"}}{{end}}
    {{- range $i, $c := .Child.Columns}} AND o.{{(index $.Parent.Columns $i).Field}}{{collate .Collation}} {{index $.Operators $i}} d.{{.Field}}{{end}}) > 0
{{- end}}

{{define "displaced parents"}}{{$p := .Parents}}
WITH {{template "written children" .}}
SELECT {{$p.KeyOf "o"}}, 'parent', NULL::json
FROM (SELECT * FROM ({{template "ours" .Parent.Landing}} OFFSET 0) o WHERE {{template "is our other row" .Parent.Landing}} AND NOT tine_deleted) o, LATERAL ({{template "their row" $p}}) t
WHERE {{digest $p.Rest "o"}} <> {{digest $p.Rest "t"}} AND {{template "has written children" .}}
{{end}}

{{/* It spares a table that lands whole a search for each row's parent. */}}
{{define "and parents are written"}}{{if and .AllChildrenLand (not .Withheld)}}
AND EXISTS (SELECT FROM ({{template "target writes" .Parents}} OFFSET 0) o {{if .ByKey}}WHERE {{template "marks" .Parents.TheirMarks}} > 0{{end}})
{{- end}}{{end}}

{{/* A parent that lands is the source's, whatever the target had. */}}
{{define "strayed children"}}{{$p := .Parents}}
SELECT unnest(tine_keys), 'child', NULL::json FROM (
    SELECT array_agg(tine_key) AS tine_keys {{range $i, $c := .Parent.Columns}}, k{{$i}} AS {{.Field}}{{end}}
    FROM ({{template "touched" .Child}}) child WHERE weight > 0 {{template "and parents are written" .}} GROUP BY {{numbered "k" (len .Operators)}} OFFSET 0) child,
    LATERAL (SELECT t.* FROM (SELECT child.*) o, LATERAL ({{template "their row" $p}}) t OFFSET 0) o
WHERE CASE WHEN {{template "holder's marks" .TheirHolder}} > 0 THEN coalesce((
    SELECT {{digest $p.Rest "r"}} <> {{digest $p.Rest "o"}} {{if $p.Forgets}}OR {{template "has been updated" $p}}{{end}}
    FROM (SELECT 1 {{range $p.Rest}}, {{$p.Copied .}} AS {{.Field}}{{end}} FROM ({{template "row by key" $p.Source.KeyedAs $p.Theirs.Table}}) r) r LIMIT 1), {{$p.Forgets}})
    {{- with .Parent.Landing}} AND {{template "key as ours" $p}} NOT IN (SELECT {{$p.KeyOf "o"}} FROM ({{template "ours" .}}) o){{end}} END
{{end}}

{{/* The source's parents under the keys of the target's to which some children would refer, if the two differ and the source's do not land.
     They are as the template "pasts" takes them. */}}
{{define "parents that differ"}}{{$p := .Parents}}
SELECT 1::int8 AS tine_origin_branch, '2'::xid8 AS tine_origin_from, tine_keys, {{$p.KeyOf "ours"}} AS tine_key {{range $p.Ours.KeyColumns}}, r.{{.Field}}{{end}} FROM (
    SELECT array_agg(tine_key) AS tine_keys, {{numbered "k" (len .Operators)}}
    FROM ({{template "touched" .Child}}) child WHERE weight > 0 GROUP BY {{numbered "k" (len .Operators)}} OFFSET 0) wanted,
    LATERAL ({{if .ByKey}}
        SELECT t.* FROM (SELECT 1 {{range $i, $c := .Parent.Columns}}, wanted.k{{$i}} AS {{.Field}}{{end}}) o, LATERAL ({{template "their row" $p}}) t OFFSET 0
    {{- else}}{{template "holder" .TheirHolder}}{{end}}) o,
    LATERAL ({{template "row by key" $p.Source.KeyedAs $p.Theirs.Table}}) r, LATERAL (SELECT 1 {{range $p.Shared}}, {{$p.Copied .}} AS {{.Field}}{{end}}) ours
WHERE CASE WHEN {{digest $p.Rest "ours"}} <> {{digest $p.Rest "o"}} THEN true
    {{- with .Parent.Landing}} AND {{$p.KeyOf "ours"}} NOT IN (SELECT {{$p.KeyOf "o"}} FROM ({{template "ours" .}}) o){{end}} END
{{end}}

{{define "all children"}}
SELECT tine_key, 'child', NULL::json FROM ({{template "touched" .Child}}) child WHERE weight > 0 AND num_nulls({{numbered "k" (len .Operators)}}) = 0
{{end}}

{{define "children of strangers"}}
SELECT unnest(tine_keys), 'child', NULL::json FROM ({{template "parents that differ" .}} OFFSET 0) parents WHERE tine_key = ANY ({{texts .Strangers}})
{{end}}

{{/* The key of the target's row o, as the source spells it if it has a row there. The argument is a landing. */}}
{{define "key as ours"}}{{if not .Respells}}{{.KeyOf "o"}}{{else}}coalesce((
    SELECT {{.KeyOf "r"}} FROM (
        SELECT 1 {{range .Theirs.KeyColumns}}, {{$.Copied .}} AS {{.Field}}{{end}} FROM ({{template "row by key" .Source.KeyedAs .Theirs.Table}}) r) r), {{.KeyOf "o"}})
{{- end}}{{end}}

{{/* Whether main has updated in place the source's row at the key of o. Reclaim may take its values then, so they never count. The argument is a landing. */}}
{{define "has been updated"}}{{$main := .Source.Layers.Main}}EXISTS (
    SELECT FROM {{.Source.History}} h WHERE {{within .Source.Table .Theirs.Table "o"}} AND {{$main.Misses "h.tine_to"}} AND {{$main.Sees "h.tine_from"}}
      AND NOT tine_absent AND tine_place IS NOT NULL {{historyOrder .Source.Table}} OFFSET 0)
{{- end}}

{{/* The same two, for a foreign key that refers to other columns than the parents' key. Such a value can pass to another row by an ordinary update. */}}
{{define "displaced holders"}}
WITH {{template "written children" .}} {{if not .Parent.Rows.Key}}, {{template "unshared parents" .}}{{end}}
SELECT {{.Parents.KeyOf "o"}}, 'parent', NULL::json
FROM (SELECT * FROM ({{template "ours" .Parent.Landing}} OFFSET 0) o WHERE NOT tine_deleted) o,
    LATERAL (SELECT {{range $i, $c := .Parent.Columns}}{{if $i}}, {{end}}o.{{.Field}} AS k{{$i}}{{end}}) wanted, LATERAL ({{template "holder" .TheirHolder}}) other
WHERE CASE WHEN {{template "is another holder" .OurHolder}} THEN {{template "has written children" .}} END
{{end}}

{{define "children of other holders"}}{{$p := .Parents}}
{{if not .Parent.Rows.Key}}WITH {{template "unshared parents" .}}{{end}}
SELECT unnest(tine_keys), 'child', NULL::json FROM (
    SELECT array_agg(tine_key) AS tine_keys, {{numbered "k" (len .Operators)}}
    FROM ({{template "touched" .Child}}) child WHERE weight > 0 {{template "and parents are written" .}} GROUP BY {{numbered "k" (len .Operators)}} OFFSET 0) wanted,
    LATERAL ({{template "holder" .TheirHolder}}) o, LATERAL ({{template "holder" .OurHolder}}) other
WHERE CASE WHEN {{template "is another holder" .TheirHolder}} THEN true
    {{- with .Parent.Landing}} AND {{$p.KeyOf "other"}} || {{digest $.Parent.Columns "other"}} NOT IN (
        SELECT {{$p.KeyOf "o"}} || {{digest $.Parent.Columns "o"}} FROM ({{template "ours" .}}) o WHERE NOT tine_deleted){{end}} END
{{end}}

{{/* The other values of the parents without a key that only one side has. */}}
{{define "unshared parents"}}
unshared AS MATERIALIZED (
    SELECT rest, sum(weight) > 0 AS ours FROM (
        SELECT {{digest .Parent.Columns "d"}}, {{digest .Unreferenced "d"}}, tine_weight FROM ({{template "parents" .OurHolder}}) d
        UNION ALL SELECT {{digest .Parent.Columns "d"}}, {{digest .Unreferenced "d"}}, -tine_weight FROM ({{template "parents" .TheirHolder}}) d
    ) sides (referenced, rest, weight) GROUP BY referenced, rest HAVING sum(weight) <> 0)
{{- end}}

{{/* The same two again, for parents whose table has been rewritten. The argument is an unmarkedQuery. */}}
{{define "displaced unmarked parents"}}
WITH {{template "written children" .}}, {{template "passed values" .}}
SELECT {{.Parent.Landing.KeyOf "o"}}, 'parent', NULL::json FROM ({{template "ours" .Parent.Landing}} OFFSET 0) o
WHERE CASE WHEN {{.Undated}} OR (SELECT keys FROM written) IS NOT NULL THEN (TABLE passed) IS NOT NULL END
  AND CASE WHEN NOT tine_deleted AND (TABLE passed) ? {{keyDigest .Parent.Columns "o"}} THEN {{template "has written children" .}} END
{{end}}

{{define "children of unmarked parents"}}
WITH {{template "passed values" .}}
SELECT unnest(tine_keys), 'child', NULL::json FROM (
    SELECT array_agg(tine_key) AS tine_keys, {{numbered "k" (len .Operators)}}
    FROM ({{template "touched" .Child}}) child WHERE weight > 0 GROUP BY {{numbered "k" (len .Operators)}} OFFSET 0) wanted,
    LATERAL ({{template "holder" .TheirHolder}}) o
WHERE (TABLE passed) ? {{keyDigest .Parent.Columns "o"}}
{{end}}

{{/* The referenced values whose rows differ in their keys, or where the other values of either row have gone with another referenced value.
     So are those whose rows differ at all, if either's key has not kept its row. So are those that only the other side has:
     a child can come to refer to one only by a conversion, and nothing says which row had that value before. */}}
{{define "passed values"}}
rekeyed AS MATERIALIZED (
    SELECT jsonb_object_agg(referenced, true) FROM (SELECT NULL WHERE false {{range .States}}{{if .Rows.Key}}
        UNION ALL SELECT {{keyDigest .Referenced "d"}} FROM ({{template "keys without their rows" .Marks}}) o, LATERAL ({{template "row by key" .Rows.KeyedAs .Rows.Table}}) d
    {{- end}}{{end}}{{$other := index .States 1}}{{range .Between}}
        UNION ALL SELECT {{keyDigest $other.Referenced "d"}} FROM ({{template "keys without their rows" .}}) o, LATERAL ({{template "row by key" $other.Rows.KeyedAs .Rows.Table}}) d
    {{- end}}{{$meant := index .States 0}}{{range .LeftOut}}
        UNION ALL SELECT {{keyDigest $meant.Referenced "d"}} FROM ({{.}}) o, LATERAL ({{template "row by key" $meant.Rows.KeyedAs $meant.Rows.Table}}) d
    {{- end}}) rekeyed (referenced)),
passed AS MATERIALIZED (
    SELECT jsonb_object_agg(referenced, true) FROM (
        SELECT referenced FROM (
            SELECT *, min(weight) OVER same < 0 AND max(weight) OVER same > 0 AND min(referenced) OVER same <> max(referenced) OVER same AS moved FROM (
                SELECT referenced, key, rest, sum(weight) AS weight FROM ({{range $i, $state := .States}}{{if $i}} UNION ALL{{end}}
                    SELECT {{keyDigest .Referenced "d"}}, {{digest .Key "d"}}, {{digest .Rest "d"}}, {{if $i}}-{{end}}tine_weight FROM ({{template "rows" .Rows}}) d
                {{- end}}) states (referenced, key, rest, weight) GROUP BY 1, 2, 3 HAVING sum(weight) <> 0
            ) unshared WINDOW same AS (PARTITION BY rest)
        ) unshared GROUP BY referenced HAVING count(*) > 1 AND (bool_or(moved) OR min(key) <> max(key)) OR max(weight) < 0
        UNION ALL
        SELECT referenced FROM (
            SELECT referenced FROM ({{range $i, $state := .States}}{{if $i}} UNION ALL{{end}}
                SELECT {{keyDigest .Referenced "d"}}, {{digest .Values "d"}}, {{if $i}}-{{end}}tine_weight FROM ({{template "rows" .Rows}}) d
                {{- if not $.MarksLost}} WHERE (TABLE rekeyed) IS NOT NULL AND (TABLE rekeyed) ? {{keyDigest .Referenced "d"}}{{end}}
            {{- end}}) states (referenced, rest, weight) GROUP BY referenced, rest HAVING sum(weight) <> 0
        ) unshared GROUP BY referenced HAVING count(*) > 1) passed)
{{- end}}

{{/* From here on the argument is a holderQuery. One side's parents, by the target's fields. */}}
{{define "parents"}}{{$p := .Parents}}
{{- if not .Ours}}{{template "rows" .Parent.Rows}}{{else}}
SELECT tine_weight {{range $p.Shared}}, {{$p.Copied .}} AS {{.Field}}{{end}} {{range $p.Added}}, NULL::{{.Stored}} AS {{.Field}}{{end}}
FROM ({{template "rows" $p.Source}}) r
{{- end}}{{end}}

{{/* The one that has the values of row wanted. */}}
{{define "holder"}}
SELECT * FROM (
    SELECT *, {{if .Parent.Rows.Key}}1{{else}}sum(tine_weight) OVER (PARTITION BY {{digest .Parents.Shared "d"}}){{end}} AS tine_net
    FROM ({{template "parents" .}}) d WHERE {{template "in scope" .Parent}}
    {{- range $i, $c := .Parent.Columns}} AND d.{{.Field}} {{index $.Equalities $i}} wanted.k{{$i}}{{end}}) d
WHERE tine_net > 0 LIMIT 1
{{- end}}

{{/* Whether that side's parent o is another row than the other side's. With the same values under a new key it is the same, unless both keys have kept their rows.
     Without a key it is taken for an update, unless the other values of either row have gone with another referenced value. */}}
{{define "is another holder"}}{{$p := .Parents}}
{{- if not $p.Theirs.Key}}
CASE WHEN {{digest .Unreferenced "o"}} <> {{digest .Unreferenced "other"}} THEN
    {{digest .Unreferenced "other"}} IN (SELECT rest FROM unshared WHERE ours = {{.Ours}}) OR {{digest .Unreferenced "o"}} IN (SELECT rest FROM unshared WHERE ours <> {{.Ours}}) END
{{- else}}
CASE WHEN {{same $p.Theirs.Table "o" $p.Theirs.Table "other"}} THEN CASE WHEN {{digest $p.Rest "o"}} <> {{digest $p.Rest "other"}} THEN {{template "holder's marks" .}} > 0 END
ELSE {{digest $p.Rest "o"}} <> {{digest $p.Rest "other"}} OR {{template "holder's marks" .}} = 0
    AND EXISTS (SELECT FROM (SELECT other.*) o, LATERAL ({{template "row by key" .Rows.KeyedAs $p.Theirs.Table}}) stayed) END
{{- end}}{{end}}

{{define "holder's marks"}}
{{- if .Ours}}{{if .Parent.Landing.Marks}}({{template "is our other row" .Parent.Landing}})::int{{else}}0{{end}}
{{- else}}({{template "marks" .Parents.TheirNetMarks}} {{if .Withheld}}| {{template "marks" .WithheldMarks}}{{end}}){{end}}
{{- end}}
