package rewrite

import (
	"github.com/jackc/pgx/v5/pgproto3"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
)

// SessionsSQL takes the branch's sessions, for the statement that follows it in its transaction. See runtime_activity.sql in package views.
const SessionsSQL = "SELECT pg_catalog.set_config('tine.sessions', $1, true) IS NULL, pg_catalog.set_config('tine.slept', '', true) IS NULL"

// LacksSessions reports whether a statement has failed because its views or functions need SessionsSQL.
func LacksSessions(e *pgproto3.ErrorResponse) bool {
	return e.Code == codeRefused && e.Detail == "sessions"
}

// NeedSessions says that what a hook returns looks at the branch's sessions.
func (t *Translation) NeedSessions() { t.uses.token, t.result.ListsSessions = true, true }

// Identify gives the session the number that its pg_backend_pid returns.
func (b *Branch) Identify(pid uint32) {
	b.lineage.Session = pid
	b.sign()
}

// RunsCommands reports whether the statement's functions or triggers may do more than read and write rows.
func (s *Statement) RunsCommands() bool {
	return s.RunsCode && s.space != nil && s.space.commands.Load()
}

// A branch's pg_locks has a doubtful row for each kind of lock that PostgreSQL might hold and Tine cannot list. A query is refused
// if such a row passes its conditions. So it is answered only if the locks that are left out could have made no difference.

var locksView = schema.Name{Schema: "pg_catalog", Name: "pg_locks"}

// judgeLocks finds the uses of pg_locks in a query. Once that has been translated, its result adds the refusals.
func (t *Translation) judgeLocks(s *pg.SelectStmt) (finish func()) {
	var steps []func()
	var find func(item *pg.Node, condition **pg.Node)
	find = func(item *pg.Node, condition **pg.Node) {
		if r := item.GetRangeVar(); r.GetRelname() == locksView.Name && len(r.Alias.GetColnames()) == 0 && t.Resolve(r).Name == locksView {
			alias := aliasOf(r)
			t.judgedLocks, steps = append(t.judgedLocks, r), append(steps, func() { *condition = refusingDoubtful(alias, *condition) })
		}
		join := item.GetJoinExpr()
		if join == nil || join.Alias != nil || join.Jointype == pg.JoinType_JOIN_FULL {
			return
		}
		kept, optional := join.Larg, join.Rarg
		if join.Jointype == pg.JoinType_JOIN_RIGHT {
			kept, optional = optional, kept
		}
		find(kept, condition)
		if join.Jointype == pg.JoinType_JOIN_INNER {
			find(optional, condition)
		} else if join.Quals != nil { // a match takes the place of a row of nulls, whatever WHERE then says
			find(optional, &join.Quals)
		}
	}
	for _, item := range s.FromClause {
		find(item, &s.WhereClause)
	}
	return func() {
		for _, step := range steps {
			step()
		}
	}
}

// refusingDoubtful returns a condition that fails where another, which may be nil, holds for a doubtful row.
func refusingDoubtful(alias string, condition *pg.Node) *pg.Node {
	check := expression("tine_run.known_lock($1)", column(alias, "objsubid"))
	if condition == nil {
		return check
	}
	return expression("CASE WHEN $1 THEN $2 END", condition, check)
}
