package pgcatalog

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// A branch sees its own sessions, as the doors know them. See runtime_activity.sql in package views.

// ownBackend lists the views of processes in which a session finds only itself.
var ownBackend = []string{"pg_stat_ssl", "pg_stat_gssapi", "pg_stat_progress_copy"}

var namesRelation = lazy.Compile(`(?i)\brelation\b`)

// sessionView returns the query for a view of sessions or locks, or "". It names no column, which a routine's variable could hide.
func sessionView(t *rewrite.Translation, name, columns string) (string, error) {
	var rows string
	switch {
	case slices.Contains(ownBackend, name):
		t.NeedContext()
		rows = fmt.Sprintf(`(SELECT pg_catalog.jsonb_agg(pg_catalog.to_jsonb(tine_s.*) OPERATOR(pg_catalog.||) pg_catalog.jsonb_build_object('pid', tine_run.pg_backend_pid()))
			FROM pg_catalog.%s tine_s WHERE tine_s.pid OPERATOR(pg_catalog.=) pg_catalog.pg_backend_pid())`, name)
	case name == "pg_stat_activity":
		t.NeedSessions()
		rows = "tine_run.activity()"
	case name != "pg_locks":
		return "", nil
	case t.NamesRelation() || namesRelation.MatchString(t.Text()): // the server's are on Tine's relations, and say nothing of the user's
		return "", sqlstate.Errorf(sqlstate.Unsupported, "showing locks on relations is not supported in a branch")
	case t.NamesLockKey(): // the server has only hashes of the keys that the branch gave
		return "", sqlstate.Hinted(sqlstate.Errorf(sqlstate.Unsupported, "showing the keys of locks is not supported in a branch"),
			"Use pg_try_advisory_lock to learn whether an advisory lock is held.")
	default:
		t.NeedSessions()
		rows = "tine_run.locks()"
	}
	return fmt.Sprintf("SELECT %s FROM pg_catalog.jsonb_populate_recordset(NULL::pg_catalog.%s, %s)", columns, name, rows), nil
}

// sessionCall returns what stands for a call that names or affects a session, or nil.
func (s statement) sessionCall(name string, call *pg.FuncCall) *pg.Node {
	switch name {
	case "pg_backend_pid":
		s.NeedContext()
	case "pg_blocking_pids", "pg_cancel_backend", "pg_terminate_backend":
		s.NeedSessions()
	case "pg_sleep", "pg_sleep_for", "pg_sleep_until":
		if !s.Routine {
			return nil
		}
	default:
		return nil
	}
	return function("tine_run", name, call.Args...)
}
