package sqldoor

import (
	"context"
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/sql/session"
)

// Activities describes a branch's sessions at this door.
func (d *Door) Activities(ctx context.Context, owner branch.ID, asker uint32) ([]session.Activity, error) {
	var sessions []*session.Session
	for _, g := range d.guestsOf(owner) {
		sessions = append(sessions, g.Session)
	}
	pooled, err := session.Activities(ctx, sessions, asker)
	if err != nil {
		return nil, err
	}
	others, err := d.conduits.activities(ctx, owner)
	return append(pooled, others...), err
}

// Signal carries one out if its session is at this door, and reports whether it is.
func (d *Door) Signal(ctx context.Context, signal session.Signal) (found bool, err error) {
	if signal.Wanted != nil {
		for _, g := range d.guestsOf(signal.Owner) {
			found = g.Obstructs(signal.Wanted) || found
		}
		return found, nil
	}
	d.mu.Lock()
	g := d.sessions[signal.PID]
	d.mu.Unlock()
	switch {
	case g == nil || g.Tenant().Handle != signal.Owner:
		return d.conduits.signal(ctx, signal)
	case !signal.Terminate:
		g.Cancel()
		return true, nil
	}
	go g.Terminate(g.gone) // which must outlast the caller's patience
	select {
	case <-g.gone:
		return true, nil
	case <-ctx.Done():
		return true, ctx.Err()
	}
}

func (d *Door) guestsOf(owner branch.ID) []*guest {
	d.mu.Lock()
	defer d.mu.Unlock()
	if t := d.tenants[owner]; t != nil {
		return slices.Collect(maps.Keys(t.guests))
	}
	return nil
}

// census joins this door's sessions to those of the others.
type census struct{ door *Door }

func (c census) List(ctx context.Context, owner branch.ID, asker uint32) (all []session.Activity, err error) {
	if others := c.door.config.Others; others != nil {
		if all, err = others.Activities(ctx, owner); err != nil {
			return nil, err
		}
	}
	here, err := c.door.Activities(ctx, owner, asker)
	all = append(all, here...)
	slices.SortFunc(all, func(a, b session.Activity) int { return a.Started.Compare(b.Started) })
	return all, err
}

func (c census) Signal(ctx context.Context, signal session.Signal) (bool, error) {
	here, err := c.door.Signal(ctx, signal)
	if others := c.door.config.Others; !here && others != nil {
		return others.Signal(ctx, signal)
	}
	return here, err
}
