package rewrite

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/rules"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// PostgreSQL runs some code as its owner, and with it all that it calls or fires. Where row security binds that
// owner, the code is translated under a views.Lookup that names the role, and its uses of those tables are refused.

// checkUsable precedes each read or write of a relation.
func (t *Translation) checkUsable(relation Relation) {
	rules.Usable(&t.Statement, relation)
	if !t.asViewsOwner {
		rules.Unfiltered(&t.Statement, relation, t.builder.Lookup.Role)
	}
}

// followsRole reports whether a view's own query may depend on who reads it. Its functions run as the reader.
func (t *Translation) followsRole(view *schema.View, query *pg.Node) bool {
	l := t.builder.Lookup
	return l.Role != "" && !rules.ReadsAsOwner(view) || l.Role+l.Limited != "" && len(reachedIn(t.Catalog, calledIn(query))) > 0 ||
		l.Limited != "" && slices.ContainsFunc(calledIn(query), func(name string) bool { return sequencePrivileges[name] != nil })
}

// roleOf returns the Lookup.Role of one step of a schema change.
func (t *Translation) roleOf(s ddl.Step) string {
	if s.Fills == nil || schema.Counterpart(t.Catalog.Views, s.Fills) == nil { // a new one is the branch's own
		return ""
	}
	return t.Catalog.BoundOwner(&s.Fills.Object)
}

// refuseChangeAsOther keeps such a role from making objects, which a branch would take for its own.
func (t *Translation) refuseChangeAsOther() {
	if t.builder.Lookup.Role != "" {
		panic(sqlstate.Hinted(unsupported("a schema change in a SECURITY DEFINER function whose owner may be bound by row security"), "Make the change directly."))
	}
}

// The functions in a cursor's query run as whoever fetches, and were translated for whoever opened it.
var errFetchAsOther = sqlstate.Hinted(unsupported("fetching from other code's cursor, as an owner who may be bound by row security,"), "Open the cursor in the function that reads it.")

// admitTempGrant keeps a session's temporary views and triggers from such a role. They were translated for the session's own, and would serve it unfiltered.
func (t *Translation) admitTempGrant(statement *pg.Node) bool {
	if statement.GetGrantStmt().GetIsGrant() && t.Catalog.MayBindOwners() {
		panic(unsupported("a grant on a temporary relation, where row security binds the owner of a view or function,"))
	}
	return true
}

// RunsAsOther reports whether PostgreSQL would run the code as a role whom row security may bind.
func (t *Translation) RunsAsOther() bool { return t.builder.Lookup.Role != "" }
