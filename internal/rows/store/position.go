package rowstore

import (
	"context"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/branch"
)

// TryPosition commits the position of a sequence that tine_run.setval has asked for. It reports false if another transaction is setting that.
func (s *Store) TryPosition(ctx context.Context, owner branch.ID, asked string) (put bool, _ error) {
	err := s.witnessed(ctx, s.admin, func(conn *pgxpool.Conn) error {
		return conn.QueryRow(ctx, `SELECT tine.try_position($1, $2::text::jsonb)`, owner, asked).Scan(&put)
	})
	return put, classify("setting a sequence", err)
}
