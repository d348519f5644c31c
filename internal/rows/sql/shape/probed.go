package shape

import (
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/views"
)

// A general view lets PostgreSQL choose between probing the branch's versions for each row and hashing them all. It
// chooses once, often while there are none, and then hashes. A trigger that looks up one row would so read all that
// its statement has written, for each row. Where an index leaves few rows, the choice is taken from it.

// Probed holds the tables, read or written, whose rows are each to be probed.
type Probed map[*pg.RangeVar]views.Seek

// FindProbed takes a statement from any site, once it has been bound.
func FindProbed(statement *pg.Node, in *analysis.Statement) Probed {
	probed := Probed{}
	eachLevel(statement, func(s *pg.SelectStmt, target *pg.RangeVar) { probed.level(in, s, target) })
	return probed
}

// level finds the tables of one query with an indexed column that equals a constant, a variable, or a column of another such table.
func (probed Probed) level(in *analysis.Statement, s *pg.SelectStmt, written *pg.RangeVar) {
	terms := syntax.Conjuncts(s.WhereClause)
	for _, n := range syntax.Joins(s.FromClause...) {
		terms = append(terms, syntax.Conjuncts(n.GetJoinExpr().Quals)...)
	}
	var sources []*analysis.Source
	if written != nil {
		item := &pg.Node{Node: &pg.Node_RangeVar{RangeVar: written}}
		sources = append(sources, &analysis.Source{Item: item, Alias: syntax.AliasOf(written), Table: in.Among(nil).Resolve(written).Table})
	}
	for _, item := range syntax.Leaves(s.FromClause...) {
		sources = append(sources, &analysis.Source{Item: item, Alias: syntax.NameOf(item), Table: in.Bound.Of(item).Table})
	}
	var few []string
	fixed := func(e *pg.Node) bool {
		return !syntax.Contains(e, func(n *pg.Node) bool {
			known := in.Bound.Of(n)
			return n.GetSubLink() != nil || n.GetColumnRef() != nil && !known.Variable && !slices.Contains(few, known.From)
		})
	}
	for found := true; found; {
		found = false
		for _, src := range sources {
			in.Spend(len(terms))
			if src.Table == nil || slices.Contains(few, src.Alias) || !src.Indexed(equated(in, src, terms, fixed)) {
				continue
			}
			few, found = append(few, src.Alias), true
			r := src.Item.GetRangeVar()
			if len(src.Table.Key) > 0 && (r == written || !analysis.UsesWholeRow(s, src.Alias)) { // which must have the general view's type
				probed[r] = views.SeekOf(src.Table, slices.Collect(maps.Keys(equated(in, src, terms, fixed))))
			}
		}
	}
}

// equated returns the columns of a table that some term equates with a fixed value.
func equated(in *analysis.Statement, src *analysis.Source, terms []*pg.Node, fixed func(*pg.Node) bool) map[string]*pg.Node {
	columns := map[string]*pg.Node{}
	for _, term := range terms {
		e := term.GetAExpr()
		if syntax.Qualified(e.GetName()).Name != "=" || e.Lexpr == nil || e.Kind == pg.A_Expr_Kind_AEXPR_DISTINCT {
			continue
		}
		for _, sides := range [][2]*pg.Node{{e.Lexpr, e.Rexpr}, {e.Rexpr, e.Lexpr}} {
			if c := src.ColumnOf(sides[0], nil); c != nil && in.Bound.Of(sides[0]).From == src.Alias && fixed(sides[1]) {
				columns[c.Name] = sides[1]
			}
		}
	}
	return columns
}
