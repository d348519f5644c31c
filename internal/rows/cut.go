package rows

import (
	"context"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/branch"
)

// Cut marks this instant of the database. The marker is a real, replicated
// commit: after a crash PostgreSQL reuses transaction ids that never reached
// its log, which would change what the snapshot means.
func (s *Store) Cut(ctx context.Context) (branch.RowCut, error) { return s.mark(ctx, s.cuts, true) }

// Horizon is a Cut through which no branch will read, so main keeps nothing for it.
func (s *Store) Horizon(ctx context.Context) (branch.RowCut, error) {
	return s.mark(ctx, s.cuts, false)
}

func (s *Store) mark(ctx context.Context, pool *pgxpool.Pool, read bool) (branch.RowCut, error) {
	var cut branch.RowCut
	var snapshot string
	err := durably(ctx, pool, func(conn *pgxpool.Conn) error {
		return conn.QueryRow(ctx, `SELECT * FROM tine.cut($1)`, read).Scan(&cut.Marker, &snapshot)
	})
	if err != nil {
		return cut, classify("taking a cut of the database", err)
	}
	cut.Snapshot, err = branch.ParseSnapshot(snapshot)
	return cut, err
}
