package rowstore

import (
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/conns"
)

const reservePause, unusedAfter = 5 * time.Second, 10 * time.Second

// Reserve keeps a connection open for each kind of work that forks and merges need, until ctx ends.
// They can then go on, one at a time, while clients have taken all the others that the server allows.
// While this node does not watch the server, it closes the pools that it is not using instead.
func (s *Store) Reserve(ctx context.Context) {
	var beside sync.WaitGroup
	defer beside.Wait()
	beside.Go(func() { s.ReserveWhile(ctx, s.watches) })
	uses := map[*conns.Pool]int64{}
	for retry.Sleep(ctx, unusedAfter) {
		watches := s.watches()
		for _, pool := range s.pools() {
			before := uses[pool]
			uses[pool] = pool.Stat().AcquireCount()
			if !watches && uses[pool] == before {
				pool.Shed(ctx, 0)
			}
		}
	}
}

// ReserveWhile keeps those connections only while wanted reports true.
func (s *Store) ReserveWhile(ctx context.Context, wanted func() bool) {
	pools := []*conns.Pool{s.admin, s.cuts, s.merges, s.decisions, s.witnesses}
	if s.host != branch.MainHost {
		pools = append(pools, s.exports) // through which a merge copies a branch to main's server
	}
	for {
		for _, pool := range pools {
			if wanted() && pool.Stat().AcquiredConns() == 0 {
				_ = pool.AcquireFunc(ctx, func(*pgxpool.Conn) error { return nil }) // the next round tries again
			}
		}
		if !retry.Sleep(ctx, reservePause) {
			return
		}
	}
}

// ReserveScratch keeps a connection for branches' schema changes, for a minute. It makes no database that a detach could miss.
func (s *Store) ReserveScratch(ctx context.Context) {
	staying, _ := ask.One[bool](ctx, s.admin, `SELECT ready AND (pg_sequence_last_value('tine.last_hold') % 2 = 1) IS NOT TRUE FROM tine.state`)
	if staying {
		_ = s.planner.Reserve(ctx) // a change that needs one reports what is wrong
	}
}

// Lookout returns connections that branches' own work never waits on or fills, for brief questions about the server's processes.
func (s *Store) Lookout() *conns.Pool { return s.decisions }
