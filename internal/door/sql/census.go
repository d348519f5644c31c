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
func (d *Door) Signal(ctx context.Context, signal session.Signal) (bool, error) {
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

// Obstructs reports whether any session at this door does, and asks each.
func (d *Door) Obstructs(wanted *session.Wanted) (held bool) {
	for _, g := range d.guestsOf(wanted.Owner) {
		held = g.Obstructs(wanted) || held
	}
	return held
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

func (c census) Obstructs(ctx context.Context, wanted *session.Wanted) (held bool, silent []string) {
	if others := c.door.config.Others; others != nil {
		held, silent = others.Obstructs(ctx, wanted)
	}
	return c.door.Obstructs(wanted) || held, silent
}

func (c census) Signal(ctx context.Context, signal session.Signal) error {
	here, err := c.door.Signal(ctx, signal)
	if others := c.door.config.Others; !here && others != nil {
		return others.Signal(ctx, signal)
	}
	return err
}
