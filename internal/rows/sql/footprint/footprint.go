// Package footprint works out which rows a client's query needs, or its write changes. A door may repeat an answer while
// no row that it needs has been written; see package answers.
//
// It looks at the client's own tree, before any other pass, and adds its hidden results as if the client had asked for them.
package footprint

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/answers"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// A Footprint has at most one of Read and Write.
type Footprint struct {
	// Read is set if the answer can be kept, and Write if the statement writes to no more than one table.
	Read  *answers.Read
	Write *answers.Write
	// Hidden is the number of results, after the client's, that are for those two. Mute says that the client asked for none.
	Hidden int
	Mute   bool
	// Calm says that no function which the statement itself calls could change the session.
	Calm bool
}

type pass struct {
	*analysis.Statement
	tree  *pg.Node
	hides bool
	watch Footprint
}

// Of returns a statement's footprint, which must then be confirmed. If hides is set, it may add results to the tree.
func Of(statement *pg.Node, in *analysis.Statement, hides bool) Footprint {
	p := &pass{Statement: in, tree: statement, hides: hides}
	switch {
	case statement.GetSelectStmt() != nil:
		p.watch.Read = p.needsOf(statement.GetSelectStmt())
	case !syntax.Contains(statement, func(n *pg.Node) bool { return n.GetSubLink() != nil || n.GetCommonTableExpr() != nil }):
		p.watch.Write = p.writeOf(statement)
	}
	return p.watch
}

// Confirm takes back what Of has said, if the statement, now bound, turns out to run code that could make it untrue.
func (f *Footprint) Confirm(statement *pg.Node, bound *bind.Result) {
	f.Calm = !slices.ContainsFunc(slices.Concat(bound.Named, bound.Implied), stirs)
	if f.Read != nil && !onlyImmutable(statement, bound) {
		f.Read = nil
	}
	if slices.ContainsFunc(slices.Concat(bound.Named, bound.Implied), func(f *bind.Function) bool { return f.Users }) ||
		f.Write != nil && syntax.Contains(statement, func(n *pg.Node) bool { return len(bound.Of(n).Routines) > 0 }) {
		f.Write = nil
	}
}

// stirs reports whether a function may change its session, in any way but by drawing from a sequence.
func stirs(f *bind.Function) bool {
	return f != bind.Print && (f.Schema != "pg_catalog" || f.Users ||
		f.Volatility == "v" && !slices.Contains([]string{"nextval", "gen_random_uuid", "clock_timestamp"}, f.Name.Name))
}
