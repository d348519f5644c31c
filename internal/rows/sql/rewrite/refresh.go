package rewrite

// A refresh gives a materialized view another table, and so changes the branch's schema. A reader that has
// waited for it is translated and run again. One that cannot be must not wait, and only the door knows which those are.

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
)

// OnceSQL takes "true" if the statements that follow in the transaction cannot be run again, and else "false".
const OnceSQL = "SELECT pg_catalog.set_config('tine.once', $1, true) IS NULL"

// refreshSteps returns the one by which REFRESH MATERIALIZED VIEW waits for the view's readers, and keeps them out.
func (t *Translation) refreshSteps(n *pg.Node) []step {
	s := n.GetRefreshMatViewStmt()
	if s == nil || s.Concurrent {
		return nil
	}
	view := t.Resolve(s.Relation).View
	if view == nil || view.Rows == nil {
		return nil
	}
	return []step{{SQL: fmt.Sprintf("SELECT tine_run.lock_refreshed(%d)", view.Rows.ID)}}
}

// noteRefreshes sets MeetsRefresh, once the statement has been translated.
func (s *Statement) noteRefreshes(catalog *schema.Catalog) {
	for _, view := range catalog.Views {
		if view.Rows == nil {
			continue
		}
		named := slices.Contains(s.Locks, TableLock{view.Rows.ID, AccessShare})
		s.MeetsRefresh, s.Retryable = s.MeetsRefresh || named || s.RunsCode || s.Fetches, s.Retryable || named
	}
}
