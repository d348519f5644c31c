package pool

// All nodes' pools together may be larger than the server. So a pool stops growing while the server is nearly full, and its
// clients share the backends that it has. That leaves connections for forks, merges, schema changes and the server's own clients.

import (
	"context"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"github.com/tinedb/tine/internal/door/sql/clock"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

const (
	// A pool may have leastBackends however full the server is, so that a few transactions can still wait for each other.
	leastBackends = 4
	// The server counts a connection only once it has logged in, and other nodes' pools go by the same count. So each dial
	// that is under way stands for dialWeight, and the last of the room is taken one connection at a time.
	dialWeight = 8
)

// roomSQL takes Pool.Spares and a further part of the server, and returns how many more connections would leave both free.
const roomSQL = `SELECT most - (least(most, 200) * %f)::int - (most * %f)::int - (SELECT sum(numbackends) FROM pg_stat_database)
	- current_setting('superuser_reserved_connections')::int - coalesce(current_setting('reserved_connections', true)::int, 0)
	FROM CAST(current_setting('max_connections') AS int) most`

var errCrowded = sqlstate.Errorf(sqlstate.TooManyConnections, "it is nearly at its max_connections, and this node's own are all in use")

// claimRoom adds one to p.dialing, unless the pool must do without another backend for now.
func (p *Pool) claimRoom(ctx context.Context) error {
	select {
	case p.claiming <- struct{}{}:
		defer func() { <-p.claiming }()
	case <-ctx.Done():
		return ctx.Err()
	}
	dialing := p.dialing.Load() // first, so that one which ends meanwhile is counted twice and not missed
	if p.Spares > 0 && dialing+p.backends.Load() >= leastBackends {
		if p.crowdedAt.Get() != 0 && p.crowdedAt.Age() < redialPause {
			return errCrowded
		}
		room, err := p.keeper.room(ctx, p.Spares, 0)
		if err != nil {
			return err
		}
		if room <= 0 {
			p.crowdedAt.Set(clock.Now())
			for _, holder := range p.Holders() {
				holder.Yield()
			}
			if err := p.keeper.makeRoom(ctx); err != nil {
				return err
			}
		}
		if room <= dialing*dialWeight {
			return errCrowded
		}
	}
	p.dialing.Add(1)
	return nil
}

// room asks on the line, since asking must not itself take a connection.
func (k *Keeper) room(ctx context.Context, spares, further float64) (int64, error) {
	l, err := k.open(ctx)
	if err != nil {
		return 0, err
	}
	row, err := l.ask(ctx, nil, func() string { return fmt.Sprintf(roomSQL, spares, further) })
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(row[0], 10, 64)
}

const endRollsSQL = `SELECT tine.end_roll(call[1]::int) ` + keepersSQL + ` = ANY ('{%s}')`

// makeRoom ends the backends of failed nodes. Their clients have come here, and cannot wait for the server to notice the silence.
func (k *Keeper) makeRoom(ctx context.Context) error {
	if k.Failed == nil {
		return nil
	}
	var names []string
	for _, name := range k.Failed() {
		names = append(names, hex.EncodeToString([]byte(name)))
	}
	l, err := k.open(ctx)
	if err == nil && names != nil {
		_, err = l.ask(ctx, nil, func() string { return fmt.Sprintf(endRollsSQL, strings.Join(names, ",")) })
	}
	return err
}

// InUse reports whether the pool has any backend.
func (p *Pool) InUse() bool { return p.backends.Load() > 0 }
