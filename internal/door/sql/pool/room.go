package pool

// All nodes' pools together may be larger than the server. So a pool stops growing while the server is nearly full, and its
// clients share the backends that it has. That leaves connections for forks, merges, schema changes and the server's own clients.
//
// A pool's capacity is then less than its size allows, and lasting leases must leave brief ones a part of that too.
// Each dial gauges it. A lasting lease that was granted on an earlier, larger reading goes back to the queue.

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/tinedb/tine/internal/door/sql/clock"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

const (
	// A pool may have leastBackends however full the server is, so that a few transactions can still wait for each other.
	leastBackends = 4
	// The server counts a connection only once it has logged in, and other nodes' pools go by the same count. So each dial
	// that is under way stands for dialWeight, and the last of the room is taken one connection at a time.
	dialWeight = 8
	// One in briefShare of the capacity is kept for brief leases, up to the pool's reserve. For leastBrief it may use half of its Spares.
	briefShare, leastBrief = 4, 2

	// A branch gets another lasting lease while it has fewer than shareOfFree times as many as are left. Few are to be had, so it may have most.
	shareOfFree = 8

	unbounded  = math.MaxInt32 / 2 // the capacity until it is gauged
	gaugeLife  = time.Second
	askTimeout = 5 * time.Second
)

// roomSQL takes Pool.Spares and a further part of the server, and returns how many more connections would leave both free.
const roomSQL = `SELECT most - (least(most, 200) * %f)::int - (most * %f)::int - (SELECT sum(numbackends) FROM pg_stat_database)
	- current_setting('superuser_reserved_connections')::int - coalesce(current_setting('reserved_connections', true)::int, 0)
	FROM CAST(current_setting('max_connections') AS int) most`

var errCrowded = sqlstate.Errorf(sqlstate.TooManyConnections, "it is nearly at its max_connections, and this node's own are all in use")

// errRequeued means that a lease has gone back to wait for its turn.
var errRequeued = errors.New("requeued")

// claimRoom adds one to p.dialing, unless the lease must do without a new backend for now.
func (p *Pool) claimRoom(ctx context.Context, l *Lease) error {
	select {
	case p.claiming <- struct{}{}:
		defer func() { <-p.claiming }()
	case <-ctx.Done():
		return ctx.Err()
	}
	dialing := p.dialing.Load() // first, so that one which ends meanwhile is counted twice and not missed
	if p.Spares > 0 && dialing+p.backends.Load() >= leastBackends {
		room, err := p.findRoom(ctx, l)
		switch {
		case err != nil:
			return err
		case p.requeue(l):
			return errRequeued
		case room <= dialing*dialWeight:
			return errCrowded
		}
	}
	p.dialing.Add(1)
	return nil
}

// findRoom returns how many more connections the server has for such a lease. If it has none, it starts to free some.
func (p *Pool) findRoom(ctx context.Context, l *Lease) (int64, error) {
	if p.crowdedAt.Get() != 0 && p.crowdedAt.Age() < redialPause {
		return 0, nil
	}
	room, err := p.gauge(ctx)
	if err != nil || room > 0 {
		return room, err
	}
	if l.Term == Brief && p.lacksBrief() { // other nodes have taken the room that this pool left
		if room, err = p.keeper.room(ctx, p.Spares/2, 0); err != nil || room > 0 {
			return room, err
		}
	}
	p.crowdedAt.Set(clock.Now())
	for _, holder := range p.Holders() {
		holder.Yield()
	}
	return 0, p.keeper.makeRoom(ctx)
}

// gauge asks the server for its room, and sets the pool's capacity by that.
func (p *Pool) gauge(ctx context.Context) (int64, error) {
	backends := p.backends.Load() // first, so that one which logs in meanwhile is not counted twice
	room, err := p.keeper.room(ctx, p.Spares, 0)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.gaugedAt = clock.Now()
	if err == nil {
		p.capacity = int(backends + max(room, 0))
		p.dispatch()
	}
	return room, err
}

// fitsServer reports whether a share with own lasting leases, of all, may have another by the pool's capacity.
func (p *Pool) fitsServer(own, all int) bool {
	free := p.capacity - min(p.reserve(), max(leastBrief, p.capacity/briefShare)) - all
	if !p.Grows { // it has one share
		own = 0
	}
	return all < leastBackends || own < shareOfFree*free
}

// shortOfRoom reports whether the pool's capacity keeps a lease waiting.
func (p *Pool) shortOfRoom() bool {
	for turn := p.waiting[Lasting].Front(); turn != nil; turn = turn.Next() {
		if !p.fitsServer(turn.Value.(*Share).lasting, p.lasting) {
			return true
		}
	}
	return false
}

// lacksBrief reports whether lasting leases have nearly all of the pool's backends.
func (p *Pool) lacksBrief() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return int(p.dialing.Load()+p.backends.Load())-p.lasting < min(leastBrief, p.reserve())
}

// requeue takes back a lasting lease that has no backend yet, if the capacity has proved too small for it.
func (p *Pool) requeue(l *Lease) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if l.Term == Brief || p.fitsServer(l.Share.lasting-1, p.lasting-1) {
		return false
	}
	p.revoke(l)
	p.enqueue(l)
	p.dispatch()
	return true
}

// reviewCapacity keeps one that binds the pool from going stale while nobody waits. The caller holds p.mu.
func (p *Pool) reviewCapacity() {
	switch {
	case !p.InUse() && len(p.leases) == 0:
		p.capacity = unbounded
	case p.capacity < Overflow*p.size+p.extras && !p.closed:
		p.regauge(gaugeLife)
	}
}

// regauge gauges in the background, unless that has been done within age. The caller holds p.mu.
func (p *Pool) regauge(age time.Duration) {
	if p.gauging || p.gaugedAt.Age() < age {
		return
	}
	p.gauging = true
	short := p.shortOfRoom()
	go func() {
		ctx, cancel := context.WithTimeout(p.keeper.ctx, askTimeout)
		defer cancel()
		if _, err := p.gauge(ctx); err == nil && short {
			_ = p.keeper.makeRoom(ctx) // it is tried again for as long as a lease waits
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		p.gauging = false
	}()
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
