package rewrite

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
)

// A branch runs its own copy of a function that it calls by name. But PostgreSQL goes to main's own objects for the function
// behind an operator, a cast or an aggregate, and for a cast to a domain. Main can change those, so an
// expression that uses one first checks that it has not. See tine_run.unchanged.

// walkShared translates an expression, and makes it fail once main has changed something that it shares.
func (t *Translation) walkShared(n *pg.Node, walk func()) {
	shared := t.sharedBy(n)
	if len(shared) > 0 && t.returnsSet(n) { // which no CASE may hold
		shared = nil
	}
	walk()
	if len(shared) == 0 {
		return
	}
	t.usesToken = true
	// The ELSE is never reached. Without it the result would lose its domain.
	n.Node = expression("CASE WHEN "+strings.Join(shared, " AND ")+" THEN $1 ELSE $2 END", &pg.Node{Node: n.Node}, clone(n)).Node
}

// sharedBy returns a check for each object of main's that a node uses.
func (t *Translation) sharedBy(n *pg.Node) (checks []string) {
	check := func(kind string, name schema.Name) {
		checks = append(checks, fmt.Sprintf("tine_run.unchanged('%s', %s, %s)", kind, schema.Literal(name.Schema), schema.Literal(name.Name)))
	}
	if t.bound == nil {
		return nil
	}
	e := t.bound.Of(n)
	var functions []*bind.Function
	if n.GetFuncCall() == nil {
		functions = e.Runs
	}
	for _, own := range e.Routines {
		if own.Kind == "a" {
			check("function", own.Name)
			for _, aggregate := range t.space.environment.Functions(own.Name.Name) {
				functions = slices.Concat(functions, aggregate.Support)
			}
		}
	}
	for _, f := range functions {
		if f.Users {
			check("function", f.Name)
		}
	}
	if cast := n.GetTypeCast(); cast != nil {
		name := qualified(cast.TypeName.Names)
		for _, in := range t.schemasFor(name) {
			if domain := t.space.names.Types[schema.Name{Schema: in, Name: name.Name}]; domain != nil && domain.Kind == "d" && domain.Real == nil {
				check("type", domain.Name)
			}
		}
	}
	return checks
}
