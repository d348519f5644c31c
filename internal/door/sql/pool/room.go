package pool

// All nodes' pools together may be larger than the server. So a pool stops growing while the server is nearly full, and its
// clients share the backends that it has. That leaves connections for forks, merges, schema changes and the server's own clients.

import (
	"context"
	"time"

	"github.com/tinedb/tine/internal/door/sql/clock"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// A pool may have leastBackends however full the server is, so that a few transactions can still wait for each other.
const leastBackends = 4

// crowdedSQL takes Pool.Spares.
const crowdedSQL = `SELECT most - current_setting('superuser_reserved_connections')::int - (SELECT sum(numbackends) FROM pg_stat_database) <= least(most, 200) * $1::float8
	FROM CAST(current_setting('max_connections') AS int) most`

var errCrowded = sqlstate.Errorf(sqlstate.TooManyConnections, "it is nearly at its max_connections, and this node's own are all in use")

// crowded reports whether the pool must do without another backend for now. It then asks those that rest to give theirs up.
func (p *Pool) crowded(ctx context.Context) (crowded bool) {
	if p.crowdedAt.Get() != 0 && p.crowdedAt.Age() < redialPause && p.backends.Load() >= leastBackends {
		return true
	}
	if p.Spares == 0 || p.backends.Load() < leastBackends {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if err := p.keeper.admin.QueryRow(ctx, crowdedSQL, p.Spares).Scan(&crowded); err != nil || !crowded {
		return false // the dial will meet whatever is wrong
	}
	p.crowdedAt.Set(clock.Now())
	for _, holder := range p.Holders() {
		holder.Yield()
	}
	return true
}

// InUse reports whether the pool has any backend.
func (p *Pool) InUse() bool { return p.backends.Load() > 0 }
