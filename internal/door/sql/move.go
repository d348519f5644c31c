package sqldoor

import (
	"context"
	"errors"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/sql/session"
)

// follow implements session.Follow. A session in one of a branch's other databases goes on only if the new branch has one of that name.
func (d *Door) follow(ctx context.Context, owner, database *branch.View) (*branch.View, branch.Access, error) {
	access, err := d.config.Directory.Follow(ctx, owner)
	successor := access
	if err == nil && database.Database != nil {
		successor, err = d.config.Directory.Follow(ctx, database)
	}
	if err == nil && d.config.Homes != nil {
		err = d.config.Homes.Await(ctx, successor.View, nil) // the home may have yet to be given what the branch inherits
	}
	if access.IsGone() {
		return d.follow(ctx, owner, database)
	}
	return access.View, successor, err
}

// enter finds the database and the home of a client that has proved its handle, which may be moving.
func (d *Door) enter(ctx context.Context, access *branch.Access, name string) (database branch.Access, home *session.Home, err error) {
	for {
		if d.config.Receive != nil {
			err = d.config.Receive(ctx, access.View)
		}
		if err == nil {
			database, err = d.openDatabase(ctx, *access, name)
		}
		if err == nil {
			home, err = d.homeOf(ctx, database.View)
		}
		if !access.IsGone() && !errors.Is(err, branch.ErrDiscarded) {
			return database, home, err
		}
		var moved branch.Access
		moved, err = d.config.Directory.Follow(ctx, access.View)
		switch {
		case err == nil:
			*access = moved
		case errors.Is(err, branch.ErrDiscarded) && !access.IsGone() && name != d.config.Rows.Database() && retry.Sleep(ctx, session.WatchEvery/10):
			err = nil // only the database has gone, as when another session has claimed it
		default:
			return database, nil, err
		}
	}
}

// lastChanceToMove precedes a new real database, which makes a move slow. Test runners make one just after they have dropped the last.
func (d *Door) lastChanceToMove(ctx context.Context, owner *branch.View) (*branch.View, error) {
	if d.config.Receive == nil || !errors.Is(d.config.Receive(ctx, owner), branch.ErrDiscarded) {
		return owner, nil
	}
	moved, err := d.config.Directory.Follow(ctx, owner)
	if err == nil && !moved.View.Relocated { // the statement was meant for what a reset has undone
		err = branch.ErrDiscarded
	}
	return moved.View, err
}

// followTenants sees to the tenants whose branches have gone since it was last called.
func (d *Door) followTenants() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, t := range d.tenants {
		if gone := t.access; gone.IsGone() {
			t.access = branch.Access{} // which is never gone
			d.running.Go(func() { d.followTenant(t, gone) })
		}
	}
}

// followTenant ends the sessions of a branch that has been discarded, or the transactions of one whose handle has moved.
func (d *Door) followTenant(t *tenant, gone branch.Access) {
	access, err := d.config.Directory.Follow(d.ctx, gone.View)
	if err != nil {
		access = gone // so a session that is still logging in is met the next time
	} else {
		retry.Sleep(d.ctx, session.WatchEvery) // a statement that the move has held up goes on by itself
	}
	for _, g := range d.guestsOf(t.Handle) {
		if err == nil {
			g.Overtake()
			if g.Home().Store.Host() != access.View.Host {
				g.Relocate()
			}
		} else if errors.Is(err, branch.ErrDiscarded) {
			g.Interrupt(session.ErrDiscarded)
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	t.access = access
}
