package sqldoor

import (
	"errors"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/rows/sql/rewrite"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

var errNewerSyntax = sqlstate.Errorf(sqlstate.Unsupported, "a branch reads PostgreSQL 17's grammar, nested at most 3,000 deep, and this statement is beyond it")

// checkSyntax fails a text before any of it has run, as PostgreSQL does.
func (s *session) checkSyntax(text string) {
	if s.failed || s.backslashes || rewrite.Parses(text) {
		return
	}
	// The server's grammar may be newer than the library's. Given two statements,
	// it checks their syntax and then refuses them, without looking at anything else.
	err := s.tenant.home.store.Pool().AcquireFunc(s.door.ctx, func(conn *pgxpool.Conn) error {
		_, err := conn.Conn().PgConn().Prepare(s.door.ctx, "", prelude+text, nil)
		return err
	})
	switch said, ok := errors.AsType[*pgconn.PgError](err); {
	case ok && said.Position > 0:
		said.Position -= int32(len(prelude))
		s.fail(said)
	case ok && s.branch != nil:
		s.fail(errNewerSyntax)
	}
}

const prelude = "SELECT; "
