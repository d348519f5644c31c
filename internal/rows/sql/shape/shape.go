// Package shape chooses how a client's statement reads its tables.
//
// No one way of reading a branch's rows suits every query. So this pass looks at the conditions on each table, and picks
// one of the forms in package views. Whatever it leaves out is read through the general views, which are always right.
package shape

import (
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
	Given Params                       // the optional parameters that are not NULL
	Scans map[*schema.Table]views.Scan // the outcome of a survey of Plan.Scanned
}

// A Plan says how to read the tables. The zero Plan reads them all through the general views.
type Plan struct {
	Reads  map[*pg.Node]views.Read // by the item of FROM
	Write  *Write
	Params int // the client's, if the plan is Inline

	Short bool // it only reads a few rows, and calls nothing
	// Gated says that it is Short, and that its plan begins with its gate, unless the parameter LimitParam is zero.
	Gated      bool
	LimitParam int
	ScanMode   string // for tine_run.plan_for, if it reads whole tables

	// These two ask for further Forms.
	Optional Params          // parameters that switch a condition off by being NULL
	Scanned  []*schema.Table // the tables of a query that may read much of them

	where       **pg.Node
	conditions  []*pg.Node
	corrections []correction
	admission   string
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
	plan Plan
}

// Choose plans a statement, before it is translated.
func Choose(statement *pg.Node, in Input) Plan {
	p := &planner{Input: in}
	switch {
	case namesGenerated.MatchString(in.Text):
	case statement.GetSelectStmt() != nil:
		p.query(statement)
	default:
		p.write(statement)
	}
	return p.plan
}

// Inline reports whether the statement takes the lineage as parameters, and so must be sealed.
func (p *Plan) Inline() bool { return p.where != nil }

// Bare reports whether a relation is the target that is written without its general view.
func (p *Plan) Bare(r *pg.RangeVar) bool { return p.Write != nil && p.Write.Bare == r }

func (p *Plan) gate(where **pg.Node, read views.Read, tables ...*schema.Table) {
	p.where, p.admission = where, read.Gate(tables...)
}

// Finish adds the conditions that an Inline plan needs, once the statement has been translated.
func (p *Plan) Finish(builder *views.Builder) {
	if !p.Inline() {
		return
	}
	for _, c := range p.corrections {
		c.term.Node = syntax.And(&pg.Node{Node: c.term.Node}, c.condition).Node
	}
	var visible *pg.Node
	if w := p.Write; w != nil {
		visible = syntax.VerbatimCondition(builder.Visible(w.Table, w.Read, w.Alias))
	}
	*p.where = syntax.And(syntax.VerbatimCondition(p.admission), *p.where, syntax.And(p.conditions...), visible) // filters of equal cost keep their order
}
