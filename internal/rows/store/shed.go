package rowstore

import (
	"context"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/conns"
)

// The work that queues during a failover fills every pool at once, and three nodes' pools are more than a stock server has.
// Left idle, their connections would keep out the SQL doors, each other, and the server's own clients.

const shedPause = 500 * time.Millisecond

// crowdedSQL is true once even the SQL doors' pools for main stop growing.
const crowdedSQL = `SELECT most - least(most, 200) / 10 <= (SELECT sum(numbackends) FROM pg_stat_database)
	+ current_setting('superuser_reserved_connections')::int + coalesce(current_setting('reserved_connections', true)::int, 0)
	FROM CAST(current_setting('max_connections') AS int) most`

func (s *Store) pools() []*conns.Pool {
	return []*conns.Pool{s.admin, s.cuts, s.merges, s.decisions, s.reclaim, s.imports, s.exports, s.witnesses, s.holds}
}

// shed leaves each pool one idle connection whenever the server is crowded, until ctx ends. Every node looks, since the one that is kept out may have none to give.
func (s *Store) shed(ctx context.Context) {
	for retry.Sleep(ctx, shedPause) {
		ample := slices.DeleteFunc(s.group.Pools(), func(pool *conns.Pool) bool { return pool.Stat().IdleConns() < 2 })
		if len(ample) == 0 {
			continue
		}
		if crowded, _ := ask.One[bool](ctx, ample[0], crowdedSQL); !crowded { // the next round asks again
			continue
		}
		for _, pool := range ample {
			pool.Shed(ctx, 1)
		}
	}
}
