package rewrite

import "github.com/jackc/pgx/v5/pgproto3"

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
