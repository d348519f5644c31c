package rules

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// A branch has one role, and so applies no policy. Wherever PostgreSQL would, it refuses.

// Unfiltered refuses a table whose row security binds a role, which is a result of schema.Catalog.BoundOwner.
// The searches that enforce constraints see every row, as PostgreSQL's do.
func Unfiltered(in *analysis.Statement, relation bind.Relation, role string) {
	if relation.Table == nil || in.Given != nil || !in.Catalog.Binds(role, relation.Table, relation.Partition != nil) {
		return
	}
	if role == schema.Anyone {
		panic(sqlstate.Hinted(syntax.Unsupported("using table %s, which has row security, as an owner who is not known", relation.Name.Name),
			"Use the table directly, or fork main again. A branch's own change of an owner takes effect only on main."))
	}
	panic(sqlstate.Hinted(syntax.Unsupported("using table %s as role %s, whom its row security binds,", relation.Name.Name, role),
		"That role owns the view, the SECURITY DEFINER function or the cascading table. Use the table directly, as its owner would."))
}

// ReadsAsOwner reports whether a view uses the relations that it names with its owner's rights, and not its reader's.
func ReadsAsOwner(view *schema.View) bool {
	return !slices.ContainsFunc(view.Options, func(option string) bool {
		value, found := strings.CutPrefix(strings.ToLower(option), "security_invoker=")
		return found && (value == "on" || strings.ContainsAny(value[:1], "ty1")) // any prefix of true or yes
	})
}

// UnfilteredView applies Unfiltered to the tables that a view uses as its owner.
func UnfilteredView(in *analysis.Statement, view *schema.View) {
	owner := in.Catalog.BoundOwner(&view.Object)
	if owner == "" || !ReadsAsOwner(view) {
		return
	}
	syntax.Inspect(bind.Definition(view), func(n *pg.Node) bool {
		if r := n.GetRangeVar(); r.GetSchemaname() != "" { // a definition qualifies every table
			Unfiltered(in, in.Find(schema.Name{Schema: r.Schemaname, Name: r.Relname}), owner)
		}
		return true
	})
}
