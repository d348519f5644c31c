package rewrite

import (
	"sync"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// A translation runs inside the node, where no timeout of PostgreSQL's can end it. Its text is short, but views and
// WITH queries can name each other in a ring, or twice at each level. So what it may expand to is bounded.
const (
	maxExpansion = 2000      // relations that one view stands for
	maxLookups   = 2_000_000 // of names, for one statement
)

var errTooComplex = sqlstate.Hinted(sqlstate.Errorf(sqlstate.TooComplex, "statement is too complex for a branch"),
	"Its views or WITH queries expand to too many relations.")

// spend counts a step that may recur, and gives up if the client has.
func (t *Translation) spend() {
	t.lookups++
	if t.lookups > maxLookups {
		panic(errTooComplex)
	}
	if t.lookups%256 == 0 && t.Context.Err() != nil {
		panic(t.Context.Err())
	}
}

// expansions remembers how many relations each view of a catalog stands for.
type expansions struct{ sync.Map }

// check refuses a view that is defined by itself, or is too large. Once it has passed, following its definition ends.
func (e *expansions) check(view *schema.View, find func(schema.Name) *schema.View) {
	open := map[*schema.View]bool{}
	var size func(*schema.View) int
	size = func(view *schema.View) int {
		if view == nil || view.Kind != "v" {
			return 1
		}
		if known, ok := e.Load(view); ok {
			return known.(int)
		}
		if open[view] {
			panic(sqlstate.Errorf(sqlstate.InvalidDefinition, `infinite recursion detected in rules for relation "%s"`, view.Name.Name))
		}
		open[view] = true
		total := 1
		inspect(definition(view), func(n *pg.Node) bool {
			if r := n.GetRangeVar(); r != nil {
				total += size(find(schema.Name{Schema: r.Schemaname, Name: r.Relname}))
			}
			if total > maxExpansion || len(open) > maxExpansion {
				panic(errTooComplex)
			}
			return true
		})
		e.Store(view, total)
		return total
	}
	size(view)
}
