// Package analysis holds what every pass needs to know of a statement: where it stands, what the binder has found,
// and which relations and columns are in scope at each place in its tree.
//
// It decides nothing about branches. Like the passes, it gives up by panicking with an error; see syntax.Attempt.
package analysis

import (
	"context"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/guard"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// A Statement is what is known of one, at the place where it stands.
type Statement struct {
	bind.Scope
	Catalog  *schema.Catalog
	Site     Site
	Meter    *Meter
	SQL      string        // what the locations in the tree refer to, if that is the client's text
	Database func() string // returns the name by which the session knows its own
	// Seeks, if it is not nil, is told of each name that Find looks up.
	Seeks func(schema.Name)

	// Bound and Guards are for the tree as it last was bound. A pass that changes its meaning binds it again.
	Bound  *bind.Result
	Guards *guard.Guard

	CTEs   []*pg.CommonTableExpr // in scope, during a walk
	serial int
}

// A Site is where a statement comes from.
type Site int

// The sites.
const (
	Client     Site = iota
	Definition      // of a view, a default or the like, which sees nothing of the session
	Body            // of an SQL function, which PostgreSQL may inline
	Piece           // of PL/pgSQL, or the text of an EXECUTE
)

// Enter moves the statement to a site.
func (a *Statement) Enter(site Site) { a.Site, a.Routine = site, site >= Body }

// A Meter is common to a statement and the views and functions that it brings in.
type Meter struct {
	Context context.Context
	// NamedObjects is set once the translation depends on the catalog.
	NamedObjects bool

	steps int
}

// maxSteps bounds the work on one statement. A translation runs inside the node, where no timeout
// of PostgreSQL's can end it, and a short text can name each of its WITH queries twice in the next.
const maxSteps = 2_000_000

// Spend counts a step that may recur, as so many more, and gives up if the client has.
func (a *Statement) Spend(more int) {
	a.Meter.steps += 1 + more
	if a.Meter.steps > maxSteps {
		panic(bind.ErrTooComplex)
	}
	if err := a.Meter.Context.Err(); err != nil {
		panic(err)
	}
}

// Bind finds out what the tree now means.
func (a *Statement) Bind(tree *pg.Node) {
	a.Bound = bind.Bind(tree, a.Scope)
	a.Guards = guard.New(a.Bound, a.Fresh)
}

// BindOver parses a key or condition of an index, and binds it by itself, over just its table.
func (a *Statement) BindOver(table *schema.Table, expression string) (*pg.Node, *bind.Result) {
	query := syntax.Parse("SELECT " + expression + " FROM " + table.SQL())
	return query.GetSelectStmt().TargetList[0].GetResTarget().Val, bind.Bind(query, bind.Scope{Names: a.Names})
}

// Fresh returns a name that nothing else in the statement has.
func (a *Statement) Fresh(stem string) string {
	a.Spend(100) // what is named must be parsed and planned too
	a.serial++
	return fmt.Sprint("tine_", stem, a.serial)
}

// Twin copies a part of the statement. Unlike a clone, it is guarded no more than the original.
func (a *Statement) Twin(n *pg.Node) *pg.Node {
	a.Spend(4 * proto.Size(n)) // each WHEN of a MERGE repeats all the earlier ones
	return a.Guards.Clone(n)
}

// Among resolves names as a does, but with other WITH queries.
func (a *Statement) Among(ctes []*pg.CommonTableExpr) *Statement {
	other := *a
	other.CTEs = ctes
	return &other
}

// Resolve finds a relation as PostgreSQL would, in the branch's schema.
func (a *Statement) Resolve(r *pg.RangeVar) bind.Relation {
	a.Spend(0)
	name := schema.Name{Schema: r.Schemaname, Name: r.Relname}
	if name.Schema == "" {
		for _, cte := range slices.Backward(a.CTEs) {
			if cte.Ctename == name.Name {
				return bind.Relation{Name: name, CTE: cte}
			}
		}
	}
	return a.Find(name)
}

// Find is Resolve for a name that is no WITH query's.
func (a *Statement) Find(name schema.Name) bind.Relation {
	a.Meter.NamedObjects = true
	if a.Seeks != nil {
		a.Seeks(name)
	}
	return a.Relation(name)
}

// Builtin reports whether a type or function is PostgreSQL's own, with one of these names.
func (a *Statement) Builtin(nodes []*pg.Node, among ...string) bool {
	name := syntax.Qualified(nodes)
	// A temporary table's type could hide the built-in one.
	return slices.Contains(among, name.Name) && (name.Schema == "pg_catalog" || name.Schema == "" && !slices.Contains(a.Temp, name.Name))
}

// IsType reports whether a call may be a cast.
func (a *Statement) IsType(name schema.Name) bool {
	return a.HasType(name.Name) || slices.ContainsFunc(a.Schemas(name), func(in string) bool {
		return a.Types[schema.Name{Schema: in, Name: name.Name}] != nil
	})
}

// Copyable reports whether a branch runs its own copy of a function.
func Copyable(f *schema.Function) bool {
	return (f.Language == "sql" || f.Language == "plpgsql") && f.Result != "trigger" && f.Result != "event_trigger"
}
