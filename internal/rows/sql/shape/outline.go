package shape

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// A statement's outline is a query that finds the same rows in main's own tables, and writes and locks nothing. A plan names
// tables as the innermost view does, so each use of one is tagged with a condition, which is always true.

// An Outline is what is needed to read the plan of one.
type Outline struct {
	tables []*schema.Table // by the numbers that uses gives
	cursor bool            // which may be left before its end
	// Uses has those numbers, for the translation.
	Uses map[*pg.RangeVar]int
}

// tagWord never leaves the process and its server, so no client's text has it.
var (
	tagWord = "tine" + rand.Text()
	tag     = regexp.MustCompile(tagWord + `_(\d+)`)
)

// Tagged returns a query for one use of a table, given the view that stands for that.
func (o *Outline) Tagged(use int, view schema.Name) string {
	table := o.tables[use]
	column := slices.Concat(table.Key, analysis.ColumnNames(table))[0]
	return fmt.Sprintf("SELECT * FROM %s tine_o WHERE pg_catalog.num_nulls(tine_o.%s, '%s_%d'::pg_catalog.text) IS NOT NULL", view.SQL(), schema.Quote(column), tagWord, use)
}

func (o *Outline) tagged(filter string) (use int, ok bool) {
	found := tag.FindStringSubmatch(filter)
	if found == nil {
		return 0, false
	}
	use, err := strconv.Atoi(found[1])
	return use, err == nil && use < len(o.tables)
}

// A use is a table that a statement reads, or the target of an UPDATE or DELETE.
type use struct {
	relation *pg.RangeVar
	table    *schema.Table
	item     *pg.Node // of FROM, unless it is a target
	query    *pg.SelectStmt
}

// uses lists those that can be read in any form, in an order that depends only on the text.
func (p *planner) uses(statement *pg.Node) (found []use) {
	note := func(s *pg.SelectStmt, u use) {
		if u.table == nil || len(u.table.Columns) == 0 || u.table.Inherited || !u.relation.Inh || u.item != nil && p.needsRowType(s, syntax.AliasOf(u.relation)) {
			return
		}
		if p.Find(schema.Name{Schema: u.relation.Schemaname, Name: u.relation.Relname}).Partition == nil {
			u.query = s
			found = append(found, u)
		}
	}
	var level func(s *pg.SelectStmt, target *pg.RangeVar)
	level = func(s *pg.SelectStmt, target *pg.RangeVar) {
		if s.Larg != nil {
			level(s.Larg, nil)
			level(s.Rarg, nil)
		}
		if target != nil {
			note(s, use{relation: target, table: p.Among(nil).Resolve(target).Table})
		}
		for _, item := range syntax.Leaves(s.FromClause...) {
			if item.GetRangeVar() != nil {
				note(s, use{relation: item.GetRangeVar(), table: p.Bound.Of(item).Table, item: item})
			}
		}
	}
	eachLevel(statement, level)
	return found
}

// printers take a row of any type, and give the same for all that have the same columns.
var printers = []string{"row_to_json", "to_json", "to_jsonb", "json_agg", "jsonb_agg", "json_build_object", "jsonb_build_object", "count"}

// needsRowType reports whether a query takes a relation's row as one value, and could tell its type.
func (p *planner) needsRowType(s *pg.SelectStmt, alias string) bool {
	if !analysis.UsesWholeRow(s, alias) {
		return false
	}
	rest := p.Bound.Clone(syntax.SelectNode(s))
	syntax.Inspect(rest, func(n *pg.Node) bool {
		if call := n.GetFuncCall(); call != nil && p.Builtin(call.Funcname, printers...) && len(p.Bound.Of(n).Routines) == 0 {
			call.Args = slices.DeleteFunc(call.Args, func(argument *pg.Node) bool { return argument.GetColumnRef() != nil })
		}
		return true
	})
	return analysis.UsesWholeRow(rest.GetSelectStmt(), alias)
}

// sourceOf returns a use that is no target among the items of its query.
func (p *planner) sourceOf(u use) (*analysis.Source, []*analysis.Source) {
	sources := p.Sources(u.query)
	return sources[slices.IndexFunc(sources, func(src *analysis.Source) bool { return src.Item == u.item })], sources
}

// eachLevel visits the queries of a statement, and as queries its writes that search a table.
func eachLevel(statement *pg.Node, visit func(s *pg.SelectStmt, target *pg.RangeVar)) {
	syntax.Inspect(statement, func(n *pg.Node) bool {
		switch s := syntax.Unwrap(n).(type) {
		case *pg.SelectStmt:
			visit(s, nil)
		case *pg.UpdateStmt:
			visit(&pg.SelectStmt{FromClause: s.FromClause, WhereClause: s.WhereClause, TargetList: slices.Concat(s.TargetList, s.ReturningList)}, s.Relation)
		case *pg.DeleteStmt:
			visit(&pg.SelectStmt{FromClause: s.UsingClause, WhereClause: s.WhereClause, TargetList: s.ReturningList}, s.Relation)
		}
		return true
	})
}

// hasOutline reports whether a statement is of the kinds that MakeOutline knows.
func hasOutline(statement *pg.Node) bool {
	statement = cmp.Or(embedded(statement), statement)
	return syntax.WithOf(statement) != nil && statement.GetSelectStmt().GetIntoClause() == nil && !syntax.Contains(statement, func(n *pg.Node) bool {
		return n.GetMergeStmt() != nil || n.GetInsertStmt() != nil && (n != statement || n.GetInsertStmt().SelectStmt == nil) || n.GetCurrentOfExpr() != nil
	})
}

// MakeOutline turns a statement that has been bound into its outline, which must be bound again.
func MakeOutline(statement *pg.Node, in *analysis.Statement) *Outline {
	o := &Outline{Uses: map[*pg.RangeVar]int{}, cursor: statement.GetDeclareCursorStmt() != nil}
	if statement.GetPrepareStmt() != nil {
		AssumePages(statement)
	}
	if query := embedded(statement); query != nil && !o.cursor {
		statement.Node = query.Node
	}
	for n, u := range (&planner{Input: Input{Statement: in}}).uses(statement) {
		o.tables, o.Uses[u.relation] = append(o.tables, u.table), n
	}
	search := func(with *pg.WithClause, target *pg.RangeVar, from []*pg.Node, where *pg.Node, results []*pg.Node) *pg.Node {
		from = append([]*pg.Node{{Node: &pg.Node_RangeVar{RangeVar: target}}}, from...)
		return syntax.SelectNode(&pg.SelectStmt{WithClause: with, FromClause: from, WhereClause: where, TargetList: results})
	}
	syntax.Inspect(statement, func(n *pg.Node) bool {
		switch s := syntax.Unwrap(n).(type) {
		case *pg.CommonTableExpr:
			if s.Ctequery.GetSelectStmt() == nil || len(s.Ctequery.GetSelectStmt().LockingClause) > 0 {
				s.Ctematerialized = pg.CTEMaterialize_CTEMaterializeAlways
			}
		case *pg.SelectStmt:
			s.LockingClause = nil
		case *pg.InsertStmt:
			n.Node = syntax.SelectNode(&pg.SelectStmt{
				WithClause: s.WithClause, FromClause: []*pg.Node{syntax.Subquery(s.SelectStmt, &pg.Alias{Aliasname: "tine_source"})}, TargetList: syntax.Results("*"),
			}).Node
		case *pg.DeleteStmt:
			n.Node = search(s.WithClause, s.Relation, s.UsingClause, s.WhereClause, s.ReturningList).Node
		case *pg.UpdateStmt:
			results := s.ReturningList
			for _, set := range s.TargetList {
				value := set.GetResTarget().Val
				if n == statement && value.GetMultiAssignRef() == nil && syntax.Contains(value, func(part *pg.Node) bool { return part.GetSubLink() != nil }) {
					results = append(results, syntax.Target("", value))
				}
			}
			n.Node = search(s.WithClause, s.Relation, s.FromClause, s.WhereClause, results).Node
		}
		return true
	})
	return o
}
