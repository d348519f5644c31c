package session

// No rollback takes back draws from random(), and that shows once the session has given it a seed.
// So in such a session, a statement that has begun to run and may have drawn is never run again.

import (
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

var (
	errSeededChange = sqlstate.Hinted(
		sqlstate.Errorf(sqlstate.Unsupported, "this schema change or EXECUTE, in code that may call a seeded random(), is not supported in a branch"),
		"Change the schema in a statement of its own.")
	errSeededRace = sqlstate.Hinted(
		sqlstate.Errorf(sqlstate.Serialization, "could not run the statement again, since it may have drawn from a seeded random()"),
		"Another session has changed a row or the schema under it. Repeat the transaction, from its seed.")
)

// noteSetSeed follows each statement, since no notice tells of a client's SET seed.
func (s *state) noteSetSeed(st *statement) {
	if s.pipe.branch != nil && st.Kind == sqltext.Set && st.Has(sqltext.Pins) && rewrite.SetsSeed(st.Text) {
		s.seeded = true
	}
}

// seededRefusal takes an attempt's failure as the server gave it. It returns the error that must end the call if that would be repeated, or nil.
func (s *Session) seededRefusal(c *call, failure *pgproto3.ErrorResponse) error {
	var refusal error
	switch {
	case rewrite.Untranslated(failure):
		refusal = errSeededChange
	case failure.Code == rewrite.CodeRetry:
		refusal = errSeededRace
	case rewrite.Overtaken(failure) && !c.plan.ReadsTable(): // one that names a table finds out before its first row
		refusal = errSeededRace
	default: // it has not begun, or fails anyway
		return nil
	}
	if b := s.pipe.branch; (s.state.seeded || b.SeedsByClause()) && b.MayDrawRandom(c.statement.Text, c.plan) {
		return refusal
	}
	return nil
}
