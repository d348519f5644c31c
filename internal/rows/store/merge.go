package rowstore

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/land"
)

func (s *Store) newLander() *land.Lander {
	return &land.Lander{
		Pool: s.merges, Aside: s.decisions, Rehearsal: fault.Wait("rehearsal", 2*time.Second), CatalogAt: s.catalogAt, CatalogOf: s.CatalogOf, Inspect: s.Inspect, Part: s.Part, Suspend: s.suspend, Managed: s.Managed,
		Durably: func(ctx context.Context, fn func(*pgxpool.Conn) error) error { return s.witnessed(ctx, s.merges, fn) },
		Starved: func() bool {
			now := s.admin.Stat()
			return now.AcquiredConns() == now.MaxConns()
		},
		Terminate: func(ctx context.Context, pid uint32) error {
			_, err := s.decisions.Exec(ctx, `SELECT pg_terminate_backend($1)`, pid)
			return err
		},
	}
}

// Stage is land.Lander.Stage. Commit or Abort ends what it prepares, and Settle or Abort what it holds open.
func (s *Store) Stage(ctx context.Context, plan *branch.Merge) (branch.Staging, error) {
	staging, err := s.lander.Stage(ctx, plan)
	return staging, classify("merging rows", err)
}

// Diff is land.Lander.Diff.
func (s *Store) Diff(ctx context.Context, plan *branch.Merge, limit int) ([]branch.Change, map[branch.Store]int, error) {
	changes, counts, err := s.lander.Diff(ctx, plan, limit)
	return changes, counts, classify("comparing rows", err)
}

// OwnSequences is land.Lander.OwnSequences.
func (s *Store) OwnSequences(ctx context.Context, plan *branch.Merge) ([]uint32, error) {
	own, err := s.lander.OwnSequences(ctx, plan)
	return own, classify("merging rows", err)
}

// Bequeath keeps for heir the sequences that this server keeps for some of its descendants.
func (s *Store) Bequeath(ctx context.Context, owners []branch.ID, heir branch.ID) error {
	return classify("merging rows", s.witnessed(ctx, s.merges, func(conn *pgxpool.Conn) error {
		_, err := conn.Exec(ctx, script("bequeath"), owners, heir)
		return err
	}))
}
