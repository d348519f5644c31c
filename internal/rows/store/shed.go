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

// freeSQL gives the part of the server's connections, or of its first 200, that is free.
const freeSQL = `SELECT (most - (SELECT sum(numbackends) FROM pg_stat_database)
	- current_setting('superuser_reserved_connections')::int - coalesce(current_setting('reserved_connections', true)::int, 0))::float8 / least(most, 200)
	FROM CAST(current_setting('max_connections') AS int) most`

// At scarce, logins to real databases are refused, and soon branches' pools stop growing. At crowded, even main's do.
const scarce, crowded = 0.3, 0.1

func (s *Store) pools() []*conns.Pool {
	return []*conns.Pool{s.admin, s.cuts, s.merges, s.decisions, s.reclaim, s.imports, s.exports, s.witnesses, s.holds}
}

// shed leaves each pool one idle connection, until ctx ends: at once if the server is crowded, and step by step if room is scarce.
// Every node looks, since the one that is kept out may have none to give.
func (s *Store) shed(ctx context.Context) {
	for retry.Sleep(ctx, shedPause) {
		ample := slices.DeleteFunc(s.group.Pools(), func(pool *conns.Pool) bool { return pool.Stat().IdleConns() < 2 })
		if len(ample) == 0 {
			continue
		}
		free, err := ask.One[float64](ctx, ample[0], freeSQL)
		if err != nil || free > scarce { // the next round asks again
			continue
		}
		for _, pool := range ample {
			keep := 1
			if free > crowded {
				keep = max(1, int(pool.Stat().IdleConns())-1)
			}
			pool.Shed(ctx, keep)
		}
	}
}
