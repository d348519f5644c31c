// Package shape chooses how a client's statement reads its tables.
//
// No one way of reading a branch's rows suits every query. So this pass picks one of the forms in package views for each table: by its
// conditions if they give a key or an indexed value, and otherwise by main's plan. Whatever it leaves out is read through the general views, which are always right.
package shape

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/views"
)

// Input is a client's statement that has been bound.
type Input struct {
	*analysis.Statement
	Text         string
	Serializable bool // the transaction must note what it reads
	Form         Form
	// OnMain returns a table as main had it at the cut, or nil. It is only advice, since other cuts share the plan.
	OnMain func(*schema.Table) *schema.Table
	// Distinct estimates the number of a column's values, or returns 0.
	Distinct func(*schema.Table, *schema.Column) float64
	// Translate points a copy of one of the statement's conditions at the branch's objects.
	Translate func(condition *pg.Node)
}

// A Form tells apart the translations of one text. The zero Form is the general one.
type Form struct {
	Given   Params                       // the optional parameters that are not NULL
	Advice  *Advice                      // the answer to Plan.Question
	Layers  int                          // for each views.Walk that it calls for, or 0 for none
	Started bool                         // the walks begin at their Plan.Starts
	Scans   map[*schema.Table]views.Scan // the outcome of a survey of the Question's tables
}

// A Plan says how to read the tables. The zero Plan reads them all through the general views.
type Plan struct {
	Reads   map[*pg.Node]views.Read     // by the item of FROM
	Steered map[*pg.RangeVar]views.Read // for views.Builder.Steered, or for a writer's Seek
	Starts  map[*pg.RangeVar]Start
	Write   *Write
	Params  int // the client's, if the plan is Inline

	Short bool // it only reads a few rows, and calls nothing
	// Gated says that it is Short, and that its plan begins with its gate, unless the parameter LimitParam is zero.
	Gated      bool
	LimitParam int
	ScanMode   string // for tine_run.plan_for, if it reads whole tables
	Without    string // or else the planner's methods that it must do without, likewise

	// These two ask for further Forms.
	Optional Params // parameters that switch a condition off by being NULL
	Question *Question

	where       **pg.Node
	conditions  []*pg.Node
	corrections []correction
	admission   string
}

// A Question is put to main's planner, about a statement whose text does not say how it should be read.
type Question struct {
	Tables   []*schema.Table
	Params   int
	MayScan  bool // it can take Form.Scans
	Embedded bool // it is for Steer
	Compared []Comparison
	Settled  bool // the text has said all, unless one of those selects many rows
}

// A Write is an INSERT, UPDATE or DELETE of one table, with no join.
type Write struct {
	Table *schema.Table
	Alias string
	Read  views.Read
	Bare  *pg.RangeVar // the target, if it is written without its general view
}

type planner struct {
	Input
	plan   Plan
	used   []use
	ways   map[*pg.RangeVar]Way
	pinned []*pg.Node // the items of FROM that are settled
}

// Choose plans a statement, before it is translated.
func Choose(statement *pg.Node, in Input) Plan {
	p := &planner{Input: in}
	if namesGenerated.MatchString(in.Text) {
		return p.plan
	}
	if embedded(statement) != nil {
		return Steer(statement, in)
	}
	if hasOutline(statement) {
		p.used = p.uses(statement)
	}
	p.takeAdvice()
	mayScan := p.mayScan(statement)
	switch {
	case p.Form.Scans != nil && mayScan:
		p.scans(statement)
	case statement.GetSelectStmt() != nil:
		p.query(statement)
		if mayScan {
			p.asidesBelow(statement)
		}
	default:
		p.write(statement)
	}
	if p.ways != nil && p.plan.ScanMode == "" {
		p.holdJoins(statement)
		p.findStarts()
	}
	if p.Form.Advice != nil {
		return p.plan
	}
	settled, compared := !slices.ContainsFunc(p.used, func(u use) bool { return !p.settled(statement, u) }), p.comparisons()
	if !settled || len(compared) > 0 && statement.GetSelectStmt() != nil && !p.goesAround() {
		p.plan.Question = &Question{
			Tables: tablesOf(p.used), Params: syntax.CountParams(statement), Compared: compared, Settled: settled,
			MayScan: mayScan && !p.goesAround() && !p.mayBeAppended(statement),
		}
	}
	return p.plan
}

// takeAdvice gives each use of a table its Way, and the view that follows that unless it is read inline.
func (p *planner) takeAdvice() {
	if p.Form.Advice == nil || len(p.Form.Advice.Ways) != len(p.used) {
		return
	}
	p.ways, p.plan.Steered = map[*pg.RangeVar]Way{}, map[*pg.RangeVar]views.Read{}
	for n, u := range p.used {
		if way := p.Form.Advice.Ways[n]; way.Table == u.table && len(u.table.Key) > 0 {
			p.ways[u.relation] = way
			if read := way.read(p.Form.Layers); read.Few || read.Dense && u.item != nil {
				p.plan.Steered[u.relation] = read
			}
		}
	}
}

// holdJoins keeps the joins of a short statement to the methods of main's plan. It has nothing to do if just one table is not read by its key.
func (p *planner) holdJoins(statement *pg.Node) {
	free := slices.DeleteFunc(slices.Clone(p.used), func(u use) bool { return p.plan.Reads[u.item].Key != nil || p.plan.Bare(u.relation) })
	if len(free) < 2 || !p.Form.Advice.Joins {
		return
	}
	unused := p.Form.Advice.Unused
	if !slices.Contains(unused, "hashjoin") || !slices.Contains(unused, "material") {
		p.correctJoins(statement)
	}
	// A loop might otherwise run a subquery again, and have it lock or draw other rows.
	repeatable := !syntax.Contains(statement, func(n *pg.Node) bool {
		return n.GetLockingClause() != nil || n.GetFuncCall() != nil && p.Guards.Volatile(n)
	})
	if repeatable && len(unused) > 0 {
		p.plan.Without, p.plan.Short, p.plan.Gated = strings.Join(unused, " "), false, false
	}
}

// settled reports whether the text has said all that main's plan could: the table is read by its key, or for all the rows with an indexed value.
func (p *planner) settled(statement *pg.Node, u use) bool {
	if p.plan.Bare(u.relation) || u.item == nil && len(p.used) == 1 && statement.GetUpdateStmt().GetWhereClause() == nil && statement.GetDeleteStmt().GetWhereClause() == nil {
		return true
	}
	return slices.Contains(p.pinned, u.item)
}

// goesAround reports whether a table is read by an index that main's plan does not show: the branch's own, or one on an expression.
func (p *planner) goesAround() bool {
	for _, read := range p.plan.Reads {
		if read.Aside != nil || len(read.Searches) > 0 {
			return true
		}
	}
	return false
}

func tablesOf(used []use) (tables []*schema.Table) {
	for _, u := range used {
		if !slices.Contains(tables, u.table) {
			tables = append(tables, u.table)
		}
	}
	return tables
}

// Inline reports whether the statement takes the lineage as parameters, and so must be sealed.
func (p *Plan) Inline() bool { return p.where != nil }

// Bare reports whether a relation is the target that is written without its general view.
func (p *Plan) Bare(r *pg.RangeVar) bool { return p.Write != nil && p.Write.Bare == r }

func (p *Plan) gate(where **pg.Node, read views.Read, tables ...*schema.Table) {
	p.where, p.admission = where, read.Gate(tables...)
}

// Finish adds the conditions that the plan needs, once the statement has been translated.
func (p *Plan) Finish(builder *views.Builder) {
	for _, c := range p.corrections {
		c.term.Node = syntax.And(&pg.Node{Node: c.term.Node}, c.condition).Node
	}
	if !p.Inline() {
		return
	}
	var visible *pg.Node
	if w := p.Write; w != nil {
		visible = syntax.VerbatimCondition(builder.Visible(w.Table, w.Read, w.Alias))
	}
	*p.where = syntax.And(syntax.VerbatimCondition(p.admission), *p.where, syntax.And(p.conditions...), visible) // filters of equal cost keep their order
}
