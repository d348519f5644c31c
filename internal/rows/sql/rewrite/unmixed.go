package rewrite

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
)

// The casts of alias.go need types, and the binder does not know those of polymorphic parameters, of records' fields, or
// of the temporary tables that a routine names. Beside such a regclass, as in coalesce, any number would become one.
// So wherever a value of unknown type may give its type to another, PostgreSQL is asked, as it plans, to refuse a regclass.

// findMixed notes the values of an untranslated statement that are to be checked.
func (t *Translation) findMixed(statement *pg.Node) {
	if t.hooks.Expression == nil || !t.inRoutine && !contains(statement, t.mayGiveAlias) {
		return
	}
	inspect(statement, func(n *pg.Node) bool {
		known := t.bound.Of(n)
		if t.bound.Blind && (aliasOfOID(known.Type) != "" || holdsAlias(known.Type)) && known.Wanted == nil {
			panic(errHiddenAlias)
		}
		source := known.Variable || n.GetParamRef() != nil && t.inRoutine
		lazy := n.GetCaseExpr() != nil || n.GetCoalesceExpr() != nil // planning may drop an operand, with its check
		mixes := lazy && contains(n, func(part *pg.Node) bool {
			return t.bound.Of(part).Mixed && !t.variables.isPlain(part, t.bound.Of(part))
		})
		if known.Mixed || mixes || t.bound.Blind && (source || lazy) {
			t.noteMixed(n)
		}
		for _, argument := range t.polymorphicArguments(n) {
			if kind := t.bound.Of(argument).Type; aliasOfOID(kind) != "" {
				panic(errPolymorphicAlias)
			}
			t.noteMixed(argument)
		}
		return true
	})
}

// mayGiveAlias reports whether such a value could come from a node, outside a routine.
func (t *Translation) mayGiveAlias(n *pg.Node) bool {
	known := t.bound.Of(n)
	if r := n.GetRangeVar(); r != nil {
		view := t.scope().Relation(schema.Name{Schema: r.Schemaname, Name: r.Relname}).View
		return view != nil || hasAlias(t.bound.Row(r).Fields)
	}
	return aliasOfOID(known.Type) != "" || holdsAlias(known.Type) || hasAlias(known.Fields) || len(known.Routines) > 0 ||
		mayMakeAlias.MatchString(qualified(n.GetFuncCall().GetFuncname()).Name)
}

var errPolymorphicAlias = unsupported("passing a regclass or the like to a polymorphic parameter")

// polymorphicArguments returns those that a call of the user's function may pass to such a parameter.
func (t *Translation) polymorphicArguments(n *pg.Node) (arguments []*pg.Node) {
	given := n.GetFuncCall().GetArgs()
	for _, f := range t.bound.Of(n).Routines {
		if !copyable(f) || !strings.Contains(f.Arguments, "any") {
			continue
		}
		parameters := slices.DeleteFunc(parse("CREATE FUNCTION f("+f.Arguments+")").GetCreateFunctionStmt().Parameters, func(p *pg.Node) bool {
			return p.GetFunctionParameter().Mode == pg.FunctionParameterMode_FUNC_PARAM_OUT && f.Kind != "p"
		})
		for i, argument := range given[:min(len(given), len(parameters)*len(given))] {
			if named := argument.GetNamedArgExpr(); named != nil {
				arguments = append(arguments, named.Arg)
			} else if strings.HasPrefix(qualified(parameters[min(i, len(parameters)-1)].GetFunctionParameter().ArgType.Names).Name, "any") {
				arguments = append(arguments, argument)
			}
		}
	}
	return arguments
}

// noteMixed has a value checked, unless its type is known.
func (t *Translation) noteMixed(n *pg.Node) {
	known := t.bound.Of(n)
	if !known.Opaque() || known.Fickle || n.GetSetToDefault() != nil || isStar(n) || t.variables.isPlain(n, known) {
		return
	}
	if t.mixed == nil {
		t.mixed = map[any]bool{}
	}
	t.mixed[n.Node] = true
}

// checkMixed returns what adds the check to a node, once that has been translated.
func (t *Translation) checkMixed(n *pg.Node) (finish func()) {
	if !t.mixed[n.Node] {
		return func() {}
	}
	return func() { n.Node = expression("tine_run.unmixed($1)", &pg.Node{Node: n.Node}).Node }
}

// isPlain reports whether a node is a variable that is declared with some other type.
func (v *variables) isPlain(n *pg.Node, known bind.Expression) bool {
	parts := nameParts(n.GetColumnRef().GetFields())
	if parameter := n.GetParamRef(); parameter != nil {
		parts = []string{parameterName(int(parameter.Number))}
	} else if !known.Variable {
		return false
	}
	if v == nil || len(parts) != 1 || v.untyped[parts[0]] {
		return false
	}
	kind := v.types[parts[0]]
	return kind != nil && aliasOfOID(kind) == "" && !holdsAlias(kind)
}

// checkTempRows keeps a routine's statement, now translated, from converting values to the columns of a temporary table that has a regclass.
func (t *Translation) checkTempRows(statement *pg.Node) {
	if !t.inRoutine || t.hooks.Expression == nil || !t.result.writesTemp && !t.bound.Blind {
		return
	}
	var checks []string
	var look func(m proto.Message)
	look = func(m proto.Message) {
		if r, ok := m.(*pg.RangeVar); ok && r.Schemaname == "pg_temp" && !slices.Contains(t.result.CreatesTemp, r.Relname) {
			checks = append(checks, fmt.Sprintf("tine_run.is_no_alias((SELECT tine_row FROM pg_temp.%s tine_row LIMIT 0))", schema.Quote(r.Relname)))
		}
		eachChild(m, look)
	}
	look(statement)
	if len(checks) == 0 {
		return
	}
	check := strings.Join(checks, " AND ")
	if s := statement.GetSelectStmt(); s != nil && !t.result.writesTemp {
		s.LimitOffset, s.LimitOption = expression("CASE WHEN "+check+" THEN $1::pg_catalog.int8 END", orNull(s.LimitOffset)), max(s.LimitOption, pg.LimitOption_LIMIT_OPTION_COUNT)
	} else if with := withOf(statement); with != nil {
		*with = addCTE(*with, t.fresh("check"), parse("INSERT INTO tine_run.tally SELECT WHERE NOT ("+check+")"))
	}
}

func orNull(e *pg.Node) *pg.Node {
	if e == nil {
		return expression("NULL")
	}
	return e
}

// withOf returns the place of a query's or a write's WITH clause, or nil.
func withOf(statement *pg.Node) **pg.WithClause {
	switch s := unwrap(statement).(type) {
	case *pg.SelectStmt:
		return &s.WithClause
	case *pg.InsertStmt:
		return &s.WithClause
	case *pg.UpdateStmt:
		return &s.WithClause
	case *pg.DeleteStmt:
		return &s.WithClause
	}
	return nil
}

// checkPrinted refuses a variable that a routine turns into text, if it may hold a regclass that cannot be spelled.
func (t *Translation) checkPrinted(e *pg.Node) {
	parts := nameParts(e.GetColumnRef().GetFields())
	if len(parts) == 0 || t.speller(e).typeOf(e) != "" {
		return
	}
	whole := t.variables.named(parts)
	if holdsAlias(whole) || whole.Is("record") && t.variables.recordsHoldAlias {
		panic(errSpelledRow)
	}
	if t.variables.untyped[parts[0]] && len(parts) > 1 {
		t.noteMixed(e)
	}
}
