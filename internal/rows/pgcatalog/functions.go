package pgcatalog

import (
	"slices"

	"github.com/tinedb/tine/internal/rows/sql/bind"
)

// lookup is a function whose answers about the user's objects are facts.
type lookup struct{ Name, Arguments, Passed, Result, Question string }

// IsDeparsed reports whether the answer is SQL that PostgreSQL has printed, with none of the user's own text.
func (l lookup) IsDeparsed() bool { return l.Result == "text" && l.Name != "pg_get_functiondef" }

func plainLookup(name, result, question string) lookup {
	return lookup{name, "oid", "$2", result, "'" + question + "'"}
}

func definition(name string) lookup {
	return lookup{name, "oid, bool = false", "$2, $3", "text", "'definition ' || $3"}
}

// named is a catalog in which objects are found by schema and name.
type named struct{ Alias, Table, Prefix string }

// standInData is what sql/tables.sql and sql/functions.sql are filled with.
type standInData struct {
	Schema, Common, Role string
	Tables               []table
	Lookups              []lookup
	Aliases              []bind.Alias
	Named                []named
	Unspelled            []string
}

// Own is a query for the user's rows of a catalog, inside a stand-in.
func (d standInData) Own(name string) string {
	t := d.Tables[slices.IndexFunc(d.Tables, func(t table) bool { return t.Name == name })]
	return render("layered", layered{table: t, Base: d.Schema, Common: d.Common, Rows: "$1 ->> '" + name + "'", Shown: "NOT $1 -> 'hidden' ? tine_owner::text"})
}

var standIns = standInData{
	Unspelled: []string{"anyelement", "oid", "int2", "int4", "int8", "text", "varchar", "oid[]", "int4[]", "int8[]", "text[]"},
	Lookups: []lookup{
		definition("pg_get_viewdef"),
		definition("pg_get_constraintdef"),
		definition("pg_get_triggerdef"),
		definition("pg_get_ruledef"),
		{"pg_get_indexdef", "oid, int = 0, bool = false", "$2, $3, $4", "text", "'definition ' || $3 || ' ' || $4"},
		{"pg_get_function_arg_default", "oid, int", "$2, $3", "text", "'default ' || $3"},
		{"pg_relation_is_updatable", "regclass, bool", "$2, $3", "int", "'updatable ' || $3"},
		{"pg_column_is_updatable", "regclass, int2, bool", "$2, $3, $4", "bool", "'updatable ' || $3 || ' ' || $4"},
		plainLookup("pg_table_is_visible", "bool", "visible"),
		plainLookup("pg_type_is_visible", "bool", "type visible"),
		plainLookup("pg_function_is_visible", "bool", "function visible"),
		plainLookup("pg_get_functiondef", "text", "definition"),
		plainLookup("pg_get_function_arguments", "text", "arguments"),
		plainLookup("pg_get_function_identity_arguments", "text", "identity"),
		plainLookup("pg_get_function_result", "text", "result"),
		plainLookup("pg_get_function_sqlbody", "text", "body"),
		plainLookup("pg_get_partkeydef", "text", "partition key"),
		plainLookup("pg_get_partition_constraintdef", "text", "partition constraint"),
		plainLookup("pg_get_statisticsobjdef", "text", "definition"),
		plainLookup("pg_get_statisticsobjdef_columns", "text", "columns"),
	},
	Aliases: bind.Aliases,
	Named:   []named{{"regclass", "pg_class", "rel"}, {"regtype", "pg_type", "typ"}, {"regproc", "pg_proc", "pro"}},
}
