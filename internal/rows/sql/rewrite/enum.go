package rewrite

import (
	"fmt"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
)

// enumFunctions are those that list labels, with the query that stands in for each. labels holds those of the branch's schema.
var enumFunctions = map[string]string{
	"enum_first": "SELECT min(label) FROM labels",
	"enum_last":  "SELECT max(label) FROM labels",
	"enum_range": "SELECT ARRAY(SELECT label FROM labels ORDER BY label)",
}

// callEnum hides from a call the labels that main has added since the branch's cut. A branch uses main's own enums.
func (t *Translation) callEnum(call *pg.FuncCall, function string) {
	name := t.Require(function, func(self schema.Name, _ string) string {
		define := func(parameters, arguments, result string) string {
			body := fmt.Sprintf("WITH labels AS (SELECT label FROM unnest(enum_range(%s)) label WHERE %s) %s", arguments, t.knownLabel(), enumFunctions[function])
			return fmt.Sprintf("CREATE FUNCTION %s(%s) RETURNS %s LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS %s;", self.SQL(), parameters, result, schema.Literal(body))
		}
		if function == "enum_range" {
			return define("anyenum", "$1", "anyarray") + define("anyenum, anyenum", "$1, $2", "anyarray")
		}
		return define("anyenum", "$1", "anyenum")
	})
	call.Funcname = nameNodes(name.Schema, name.Name)
}

// knownLabel is true if the schema has the value label of the enum $1.
func (t *Translation) knownLabel() string {
	known := "true"
	for _, enum := range t.Catalog.Types {
		if enum.Kind == "e" && enum.Inherited() {
			known += fmt.Sprintf(" AND (pg_typeof($1) IS DISTINCT FROM to_regtype(%s) OR label::text = ANY (%s))",
				schema.Literal(enum.Home().SQL()), enum.LabelArray())
		}
	}
	return known
}
