package rewrite

import (
	"cmp"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlstate"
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

// checkLabels returns what makes a literal, parameter or cast, once translated, fail for a label that main has added since the cut.
func (t *Translation) checkLabels(n *pg.Node) (finish func()) {
	nothing := func() {}
	if t.Bound == nil || n.GetAConst().GetSval() == nil && n.GetParamRef() == nil && n.GetTypeCast() == nil {
		return nothing
	}
	e := t.Bound.Of(n)
	as := e.Type
	if e.Untyped {
		as = e.Wanted
	}
	element := cmp.Or(as.Elements(), as)
	if element == nil || element.Kind != "e" {
		return nothing
	}
	enum := t.Types[element.Name]
	if enum == nil || !enum.Inherited() {
		return nothing
	}
	label, literal := stringConstant(n)
	operand := n.GetTypeCast().GetArg()
	switch {
	case literal && as == element && !slices.Contains(enum.Labels, label):
		panic(sqlstate.Errorf("22P02", `invalid input value for enum %s: "%s"`, enum.Display(), label))
	case literal && as == element, operand.GetAConst().GetIsnull():
		return nothing
	}
	name := enum.Home().SQL()
	if as != element {
		name += "[]"
	}
	t.ties.types = true
	return func() {
		checked := fmt.Sprintf("tine_run.known_labels($1::%s, %s, %s, %t)", name, schema.Literal(enum.Display()), enum.LabelArray(), as != element)
		n.Node = expression(checked, &pg.Node{Node: n.Node}).Node
	}
}
