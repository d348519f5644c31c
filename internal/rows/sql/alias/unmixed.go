package alias

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// The casts of cast.go need types, and the binder does not know those of polymorphic parameters, of records' fields, or
// of the temporary tables that a routine names. Beside such a regclass, as in coalesce, any number would become one.
// So wherever a value of unknown type may give its type to another, PostgreSQL is asked, as it plans, to refuse a regclass.

// FindMixed notes the values of an untranslated statement that are to be checked.
func (p *Pass) FindMixed(statement *pg.Node) {
	if !p.Routine && !syntax.Contains(statement, p.mayGiveAlias) {
		return
	}
	syntax.Inspect(statement, func(n *pg.Node) bool {
		known := p.Bound.Of(n)
		if p.Bound.Blind && (Of(known.Type) != "" || Holds(known.Type)) && known.Wanted == nil {
			panic(errHiddenAlias)
		}
		source := known.Variable || n.GetParamRef() != nil && p.Routine
		lazy := n.GetCaseExpr() != nil || n.GetCoalesceExpr() != nil // planning may drop an operand, with its check
		mixes := lazy && syntax.Contains(n, func(part *pg.Node) bool {
			return p.Bound.Of(part).Mixed && !p.Variables.isPlain(part, p.Bound.Of(part))
		})
		if known.Mixed || mixes || p.mayBeUnkept(n) || p.Bound.Blind && (source || lazy) {
			p.noteMixed(n)
		}
		for _, argument := range p.polymorphicArguments(n) {
			if kind := p.Bound.Of(argument).Type; Of(kind) != "" {
				panic(errPolymorphicAlias)
			}
			p.noteMixed(argument)
		}
		return true
	})
}

// mayGiveAlias reports whether such a value could come from a node, outside a routine.
func (p *Pass) mayGiveAlias(n *pg.Node) bool {
	known := p.Bound.Of(n)
	if r := n.GetRangeVar(); r != nil {
		view := p.Relation(schema.Name{Schema: r.Schemaname, Name: r.Relname}).View
		return view != nil || hasAlias(p.Bound.Row(r).Fields)
	}
	return Of(known.Type) != "" || Holds(known.Type) || hasAlias(known.Fields) || len(known.Routines) > 0 ||
		MayMake.MatchString(syntax.Qualified(n.GetFuncCall().GetFuncname()).Name)
}

var errPolymorphicAlias = syntax.Unsupported("passing a regclass or the like to a polymorphic parameter")

// polymorphicArguments returns those that a call of the user's function may pass to such a parameter.
func (p *Pass) polymorphicArguments(n *pg.Node) (arguments []*pg.Node) {
	given := n.GetFuncCall().GetArgs()
	for _, f := range p.Bound.Of(n).Routines {
		if !analysis.Copyable(f) || !strings.Contains(f.Arguments, "any") {
			continue
		}
		parameters := slices.DeleteFunc(syntax.Parse("CREATE FUNCTION f("+f.Arguments+")").GetCreateFunctionStmt().Parameters, func(p *pg.Node) bool {
			return p.GetFunctionParameter().Mode == pg.FunctionParameterMode_FUNC_PARAM_OUT && f.Kind != "p"
		})
		for i, argument := range given[:min(len(given), len(parameters)*len(given))] {
			if named := argument.GetNamedArgExpr(); named != nil {
				arguments = append(arguments, named.Arg)
			} else if strings.HasPrefix(syntax.Qualified(parameters[min(i, len(parameters)-1)].GetFunctionParameter().ArgType.Names).Name, "any") {
				arguments = append(arguments, argument)
			}
		}
	}
	return arguments
}

// noteMixed has a value checked, unless its type is known.
func (p *Pass) noteMixed(n *pg.Node) {
	known := p.Bound.Of(n)
	if !known.Opaque() || known.Fickle || n.GetSetToDefault() != nil || syntax.IsStar(n) || p.Variables.isPlain(n, known) {
		return
	}
	if p.mixed == nil {
		p.mixed = map[any]bool{}
	}
	p.mixed[n.Node] = true
}

// noteRow has a value checked each time that it is computed, since the type of a record does not tell its fields.
func (p *Pass) noteRow(n *pg.Node) {
	if p.rows == nil {
		p.rows = map[any]bool{}
	}
	p.rows[n.Node] = true
}

// notePrintedRecord does that for a value that becomes text, if it is a variable that may hold a record.
func (p *Pass) notePrintedRecord(e *pg.Node) {
	parts := syntax.NameParts(e.GetColumnRef().GetFields())
	if len(parts) > 1 && syntax.IsStar(e) {
		parts = parts[:len(parts)-1]
	}
	if p.isTriggerRow(e) || p.Variables != nil && p.Site == analysis.Piece && p.Variables.Named(parts).Is("record", "anyelement") && p.Bound != nil && p.Bound.Of(e).From == "" {
		p.noteRow(e)
	}
}

// CheckMixed returns what adds the check to a node, once that has been translated.
func (p *Pass) CheckMixed(n *pg.Node) (finish func()) {
	check := "tine_run.unmixed($1)"
	if p.rows[n.Node] {
		check = "tine_run.unmixed_row($1)"
	} else if !p.mixed[n.Node] {
		return func() {}
	}
	return func() { n.Node = syntax.Expression(check, &pg.Node{Node: n.Node}).Node }
}

// isPlain reports whether a node is a variable that is declared with some other type.
func (v *Variables) isPlain(n *pg.Node, known bind.Expression) bool {
	parts := syntax.NameParts(n.GetColumnRef().GetFields())
	if parameter := n.GetParamRef(); parameter != nil {
		parts = []string{ParameterName(int(parameter.Number))}
	} else if !known.Variable {
		return false
	}
	if v == nil || len(parts) != 1 || v.untyped[parts[0]] {
		return false
	}
	kind := v.types[parts[0]]
	return kind != nil && Of(kind) == "" && !Holds(kind)
}

// CheckTempRows keeps a routine's statement, now translated, from converting values to the columns of a temporary table that has a regclass.
func (p *Pass) CheckTempRows(statement *pg.Node, writesTemp bool, creates []string) {
	if !p.Routine || !writesTemp && !p.Bound.Blind {
		return
	}
	var checks []string
	var look func(m proto.Message)
	look = func(m proto.Message) {
		if r, ok := m.(*pg.RangeVar); ok && r.Schemaname == "pg_temp" && !slices.Contains(creates, r.Relname) {
			checks = append(checks, fmt.Sprintf("tine_run.is_no_alias((SELECT tine_row FROM pg_temp.%s tine_row LIMIT 0))", schema.Quote(r.Relname)))
		}
		syntax.EachChild(m, look)
	}
	look(statement)
	if len(checks) == 0 {
		return
	}
	check := strings.Join(checks, " AND ")
	if s := statement.GetSelectStmt(); s != nil && !writesTemp {
		s.LimitOffset, s.LimitOption = syntax.Expression("CASE WHEN "+check+" THEN $1::pg_catalog.int8 END", orNull(s.LimitOffset)), max(s.LimitOption, pg.LimitOption_LIMIT_OPTION_COUNT)
	} else if with := syntax.WithOf(statement); with != nil {
		*with = syntax.AddCTE(*with, p.Fresh("check"), syntax.Parse("INSERT INTO tine_run.tally SELECT WHERE NOT ("+check+")"))
	}
}

func orNull(e *pg.Node) *pg.Node {
	if e == nil {
		return syntax.Expression("NULL")
	}
	return e
}

// checkPrinted refuses a variable that a routine turns into text, if it may hold a regclass that cannot be spelled.
func (p *Pass) checkPrinted(e *pg.Node) {
	parts := syntax.NameParts(e.GetColumnRef().GetFields())
	if len(parts) == 0 || p.speller(e).typeOf(e) != "" {
		return
	}
	whole := p.Variables.Named(parts)
	if Holds(whole) || whole.Is("record") && p.Variables.recordsHoldAlias {
		panic(errSpelledRow)
	}
	if p.Variables.untyped[parts[0]] && len(parts) > 1 {
		p.noteMixed(e)
	}
}
