package rowstore

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/base/retry"
)

const reservePause = 5 * time.Second

// Reserve keeps a connection open for each kind of work that forks and merges need, until ctx ends.
// They can then go on, one at a time, while clients have taken all the others that the server allows.
func (s *Store) Reserve(ctx context.Context) {
	for {
		for _, pool := range []*pgxpool.Pool{s.admin, s.cuts, s.merges, s.decisions, s.witnesses} {
			if pool.Stat().AcquiredConns() == 0 {
				_ = pool.AcquireFunc(ctx, func(*pgxpool.Conn) error { return nil }) // the next round tries again
			}
		}
		if !retry.Sleep(ctx, reservePause) {
			return
		}
	}
}
