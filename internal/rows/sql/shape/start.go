package shape

import (
	"fmt"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/views"
)

// A Start is the views.Start of one use of a table, with what the statement gives it.
type Start struct {
	*views.Start
	Table  *schema.Table
	Values []Value // for its Given
	// Midway says that the statement has a bound of its own, which as a rule lies past what the branch has hidden.
	Midway bool
}

// A Value is one of the statement's parameters, or else a constant.
type Value struct {
	Param    int
	Constant string
	SQL      string // for it as text, which leaves a parameter the type that its comparison gives it
}

// findStarts follows the choice of each table's form.
func (p *planner) findStarts() {
	for _, u := range p.used {
		read, inline := p.plan.Reads[u.item]
		if !inline {
			read = p.plan.Steered[u.relation]
		}
		if read.Walk == nil || u.item == nil || u.table.Private {
			continue
		}
		start := Start{Start: &views.Start{Walk: read.Walk, Lasting: p.Routine}, Table: u.table, Midway: p.ways[u.relation].Midway}
		if read.Appended != nil && read.Appended.NeverNull() {
			start.Appended = read.Appended
		}
		src, _ := p.sourceOf(u)
		for _, term := range src.Terms {
			p.narrowStart(&start, src, term)
		}
		if start.Complete() {
			if p.plan.Starts == nil {
				p.plan.Starts = map[*pg.RangeVar]Start{}
			}
			p.plan.Starts[u.relation] = start
		}
	}
}

// narrowStart adds a term that fixes the value of one of the walk's columns.
func (p *planner) narrowStart(s *Start, src *analysis.Source, term *pg.Node) {
	column := func(e *pg.Node) *schema.Column {
		c, known := src.ColumnOf(e, nil), p.Bound.Of(e)
		if known.From != src.Alias || known.Outer || !slices.Contains(s.Walk.Open, c) || slices.Contains(s.Given, c) || views.ValueType(c) == "" && term.GetNullTest() == nil {
			return nil
		}
		return c
	}
	if test := term.GetNullTest(); test.GetNulltesttype() == pg.NullTestType_IS_NULL {
		if c := column(test.Arg); c != nil && p.Bound.Of(test.Arg).Type != nil && p.Bound.Of(test.Arg).Type.Kind == "b" { // a row of nulls is null too
			s.Nulls = append(s.Nulls, c)
		}
		return
	}
	e, runs := term.GetAExpr(), p.Bound.Of(term).Runs
	if e.GetKind() != pg.A_Expr_Kind_AEXPR_OP || syntax.Qualified(e.Name).Name != "=" || len(runs) != 1 || runs[0].Schema != "pg_catalog" || runs[0].Users {
		return
	}
	for _, sides := range [][2]*pg.Node{{e.Lexpr, e.Rexpr}, {e.Rexpr, e.Lexpr}} {
		if c := column(sides[0]); c != nil {
			if value, ok := p.value(sides[1], c); ok && (!p.Routine || value.Param == 0) {
				s.Given, s.Values = append(s.Given, c), append(s.Values, value)
			}
		}
	}
}

// value reports false unless e is a parameter or a constant that is compared as a value of the column's own kind.
func (p *planner) value(e *pg.Node, c *schema.Column) (v Value, ok bool) {
	known, kind := p.Bound.Of(e), views.ValueType(c)
	alike := map[string][]string{"pg_catalog.int8": {"int2", "int4", "int8"}, "pg_catalog.text": {"text", "varchar"}, "boolean": {"bool"}, "uuid": {"uuid"}}[kind]
	if !analysis.PlainValue(e, c) || known.Fickle || !known.Untyped && !known.Type.Is(alike...) {
		return v, false
	}
	bare := e
	if cast := e.GetTypeCast(); cast != nil {
		bare = cast.Arg
		if len(cast.TypeName.Typmods) > 0 || !p.Bound.Of(bare).Untyped && !p.Bound.Of(bare).Type.Is(alike...) {
			return v, false
		}
	}
	v, ok = bareValue(bare)
	if !ok {
		return v, false
	}
	own := map[bool]string{true: kind, false: c.Stored}[kind == "pg_catalog.text"]
	v.SQL = fmt.Sprintf("coalesce(%s, NULL::%s)::pg_catalog.text", syntax.DeparseExpression(e), own)
	return v, true
}

// bareValue is value for a node with no cast, and gives no SQL.
func bareValue(bare *pg.Node) (v Value, ok bool) {
	switch constant := bare.GetAConst(); {
	case bare.GetParamRef() != nil:
		v.Param = int(bare.GetParamRef().Number)
	case constant.GetSval() != nil:
		v.Constant = constant.GetSval().Sval
	case constant.GetIval() != nil:
		v.Constant = strconv.Itoa(int(constant.GetIval().Ival))
	case constant.GetBoolval() != nil:
		v.Constant = strconv.FormatBool(constant.GetBoolval().Boolval)
	default:
		return v, false
	}
	return v, true
}
