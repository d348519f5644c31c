package rowstore

import (
	"context"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/rows/conns"
)

// WarmToSend opens side by side the connections that a move off this server would open one after another. It waits for a primary.
func (s *Store) WarmToSend(ctx context.Context) {
	warm(ctx, s.cuts) // the rest can log in while that is in use
	warm(ctx, s.withWitnesses(s.exports, s.exports, s.exports, s.exports, s.holds, s.decisions)...)
}

// WarmToReceive does the same for a move to this server.
func (s *Store) WarmToReceive(ctx context.Context) {
	warm(ctx, s.withWitnesses(s.imports, s.imports, s.admin)...)
}

func (s *Store) withWitnesses(pools ...*conns.Pool) []*conns.Pool {
	if s.NeedsWitness() {
		return append(pools, s.witnesses)
	}
	return pools
}

// warm opens one each time that a pool is named.
func warm(ctx context.Context, pools ...*conns.Pool) {
	var opening sync.WaitGroup
	for _, pool := range pools {
		opening.Go(func() {
			for pool.Ping(ctx) != nil && retry.Sleep(ctx, 100*time.Millisecond) {
			}
		})
	}
	opening.Wait()
}
