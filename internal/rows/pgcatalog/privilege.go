package pgcatalog

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// privileges gives the number of arguments with which each function asks about the current role.
var privileges = map[string]int{
	"has_table_privilege": 2, "has_any_column_privilege": 2, "has_column_privilege": 3, "has_sequence_privilege": 2,
	"has_schema_privilege": 2, "has_function_privilege": 2, "has_type_privilege": 2, "has_database_privilege": 2,
}

var asksOfRelation = lazy.Compile(`(table|column|sequence)_privilege$`)

var lookups = map[string]string{"has_schema_privilege": "regnamespace", "has_function_privilege": "regprocedure", "has_type_privilege": "regtype"}

// privilege answers only about a relation that the branch has. It owns all that it sees.
func (s statement) privilege(name string, args []*pg.Node) (*pg.Node, error) {
	ofRole := len(args) - privileges[name]
	if ofRole != 0 && ofRole != 1 {
		return nil, nil
	}
	object := args[ofRole]
	byName := s.Bound.Of(object).Untyped || s.Bound.Of(object).Type.Is("text", "varchar", "name")
	var owned []*pg.Node
	for i, arg := range args {
		if arg.GetParamRef() != nil && s.Bound.Of(arg).Untyped { // the server needs a use of it, to know its type
			arg.Node = syntax.Expression("$1::pg_catalog.text", &pg.Node{Node: arg.Node}).Node
		}
		if i >= ofRole && syntax.CountParams(arg) > 0 {
			owned = append(owned, syntax.Expression("$1 IS NOT NULL", syntax.Clone(arg)))
		}
	}
	// The system's views ask of each column that they have found.
	findsColumn := name == "has_column_privilege" && (byName || object.GetColumnRef() == nil || args[ofRole+1].GetColumnRef() == nil)
	if findsColumn && ofRole == 0 {
		return s.ownsColumn(args)
	}
	if lookup := lookups[name]; lookup != "" && byName && ofRole == 0 {
		return s.owns(args, lookup)
	}
	if ofRole == 0 && name != "has_database_privilege" && slices.ContainsFunc(args, s.hasCall) {
		return s.owns(args, map[bool]string{true: "regclass"}[byName && asksOfRelation.MatchString(name)])
	}
	if ofRole == 1 {
		owned = append(owned, syntax.Expression(`$1::pg_catalog.text OPERATOR(pg_catalog.=) ANY (ARRAY[CURRENT_USER::pg_catalog.text, tine_run.login()::pg_catalog.text,
			pg_catalog.to_regrole(CURRENT_USER::pg_catalog.text)::pg_catalog.oid::pg_catalog.text])`, syntax.Clone(args[0])))
	}
	if name == "has_database_privilege" {
		owned = append(owned, syntax.Expression("$1::pg_catalog.text OPERATOR(pg_catalog.=) tine_run.current_database()::pg_catalog.text", syntax.Clone(object)))
	}
	answer := function("pg_catalog", "bool", pg.MakeAConstIntNode(1, -1))
	if owned != nil && slices.ContainsFunc(args, s.ReturnsSet) { // which none of CASE, AND and OR can hold
		for _, condition := range owned[1:] {
			owned[0] = function("pg_catalog", "booland_statefunc", owned[0], condition)
		}
		answer = function("pg_catalog", "boolor_statefunc", owned[0], function("pg_catalog", name, args...))
	} else if owned != nil {
		answer = function("pg_catalog", "bool", syntax.Expression("CASE WHEN $1 THEN true ELSE $2 END", syntax.And(owned...), function("pg_catalog", name, args...)))
	}
	if !asksOfRelation.MatchString(name) || ofRole == 0 && !byName { // the system's views ask by OID, of each row that they have found
		return answer, nil
	}
	if findsColumn && !slices.ContainsFunc(args, s.ReturnsSet) {
		found, err := s.ownsColumn(syntax.Clone(pg.MakeListNode(args[1:])).GetList().Items)
		if err != nil {
			return nil, err
		}
		return syntax.Expression("CASE WHEN $1 THEN $2 END", found, answer), nil
	}
	relation, err := s.call("regclass", syntax.Clone(object))
	if err != nil {
		return nil, err
	}
	return ifFound(relation, answer), nil
}

func (s statement) ownsColumn(args []*pg.Node) (*pg.Node, error) {
	relation, err := s.call("regclass", args[0])
	if err != nil {
		return nil, err
	}
	return s.call("owns_column", relation, args[1], args[2])
}

func (s statement) hasCall(arg *pg.Node) bool {
	return s.Calls(arg, func(bind.Traits) bool { return true })
}

// owns is true, or null if an argument is. It evaluates each once and in no CASE, since a call among them may give a set.
// lookup, unless it is empty, fails if the first names nothing.
func (s statement) owns(args []*pg.Node, lookup string) (_ *pg.Node, err error) {
	args = slices.Clone(args)
	if lookup == "regnamespace" {
		args[0] = function("pg_catalog", "quote_ident", args[0])
	}
	if lookup != "" {
		if args[0], err = s.call(lookup, args[0]); err != nil {
			return nil, err
		}
	}
	return syntax.Expression("pg_catalog.bool(pg_catalog.array_position(ARRAY[0], $1))", function("pg_catalog", "num_nulls", args...)), nil
}
