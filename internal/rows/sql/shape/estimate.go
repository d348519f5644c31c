package shape

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/views"
)

// PostgreSQL has no statistics for a union of layers, and takes each of its columns to have 200 values. It then expects
// millions of rows from a join that has thousands, and reads whole tables where main would use an index. So each
// such join gets a further condition that the first implies, and that the planner takes to be as rare as it was wrong.

// assumedValues is the planner's DEFAULT_NUM_DISTINCT.
const assumedValues = 200

// A correction is a condition to put beside a term.
type correction struct{ term, condition *pg.Node }

// correctJoins finds the corrections for a query and its subqueries.
func (p *planner) correctJoins(statement *pg.Node) {
	var level func(s *pg.SelectStmt)
	level = func(s *pg.SelectStmt) {
		if s.Larg != nil {
			level(s.Larg)
			level(s.Rarg)
		}
		terms := syntax.Conjuncts(s.WhereClause)
		for _, n := range syntax.Joins(s.FromClause...) {
			if join := n.GetJoinExpr(); join.Jointype != pg.JoinType_JOIN_FULL {
				terms = append(terms, syntax.Conjuncts(join.Quals)...)
			}
		}
		for _, term := range terms {
			for _, equality := range implied(term) {
				if condition := p.correct(s, equality); condition != nil {
					p.plan.corrections = append(p.plan.corrections, correction{term, condition})
				}
			}
		}
	}
	syntax.Inspect(statement, func(n *pg.Node) bool {
		if s := n.GetSelectStmt(); s != nil {
			level(s)
		}
		return true
	})
}

// implied returns a term itself, or the equalities that all the arms of an OR have in common.
func implied(term *pg.Node) []*pg.Node {
	either := term.GetBoolExpr()
	if either.GetBoolop() != pg.BoolExprType_OR_EXPR {
		return []*pg.Node{term}
	}
	common := slices.DeleteFunc(syntax.Conjuncts(either.Args[0]), func(n *pg.Node) bool { return !equatesColumns(n) })
	for _, arm := range either.Args[1:] {
		common = slices.DeleteFunc(common, func(n *pg.Node) bool {
			return !slices.ContainsFunc(syntax.Conjuncts(arm), func(other *pg.Node) bool {
				return equatesColumns(other) && syntax.DeparseExpression(other) == syntax.DeparseExpression(n)
			})
		})
	}
	return common
}

func equatesColumns(n *pg.Node) bool {
	e := n.GetAExpr()
	plain := func(side *pg.Node) bool {
		return side.GetColumnRef() != nil && len(side.GetColumnRef().Fields) <= 2 && !syntax.IsStar(side)
	}
	return e.GetKind() == pg.A_Expr_Kind_AEXPR_OP && syntax.Qualified(e.Name).Name == "=" && plain(e.Lexpr) && plain(e.Rexpr)
}

// correct returns nil unless a term joins two items of a query by a strict equality, whose rarity the planner will miss.
func (p *planner) correct(s *pg.SelectStmt, term *pg.Node) *pg.Node {
	runs := p.Bound.Of(term).Runs
	if !equatesColumns(term) || len(runs) != 1 || runs[0].Users || !runs[0].Orders {
		return nil
	}
	left, right := term.GetAExpr().Lexpr, term.GetAExpr().Rexpr
	l, r := p.Bound.Of(left), p.Bound.Of(right)
	if l.Outer || r.Outer || l.From == r.From || l.From == "" || r.From == "" {
		return nil
	}
	assumed, actual := 0.0, 0.0
	for _, side := range []*pg.Node{left, right} {
		table, c := p.columnOf(s, side)
		if c == nil {
			assumed = max(assumed, assumedValues)
			continue
		}
		values := p.Distinct(table, c)
		actual = max(actual, values)
		if !table.Private && p.Form.Scans[table] != views.Untouched {
			values = assumedValues
		}
		assumed = max(assumed, values)
	}
	if actual < 2*assumed {
		return nil
	}
	return rareAs(assumed/actual, left, right)
}

// columnOf returns the column of a table in the query's FROM clause that a reference names, or nil.
func (p *planner) columnOf(s *pg.SelectStmt, reference *pg.Node) (*schema.Table, *schema.Column) {
	for _, item := range syntax.Leaves(s.FromClause...) {
		src := &analysis.Source{Alias: syntax.NameOf(item), Table: p.Bound.Of(item).Table}
		if src.Alias == p.Bound.Of(reference).From {
			return src.Table, src.ColumnOf(reference, nil)
		}
	}
	return nil, nil
}

// rareAs returns a condition that holds if two values are not null. The planner takes it to hold for
// a share of their pairs, since it gives each element of a list one chance in assumedValues.
func rareAs(share float64, left, right *pg.Node) *pg.Node {
	factors := math.Ceil(math.Log(share) / math.Log(1.0/assumedValues))
	elements := make([]string, int(math.Round(assumedValues*math.Pow(share, 1/factors))))
	for i := range elements {
		elements[i] = strconv.Itoa(i)
	}
	test := fmt.Sprintf("pg_catalog.num_nulls($1, $2) OPERATOR(pg_catalog.=) ANY ('{%s}'::pg_catalog.int4[])", strings.Join(elements, ","))
	var tests []*pg.Node
	for range int(factors) {
		tests = append(tests, syntax.Expression(test, syntax.Clone(left), syntax.Clone(right)))
	}
	return syntax.And(tests...)
}
