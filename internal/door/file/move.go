package filedoor

import (
	"context"
	"errors"
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/owner"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// moveWait bounds a call's wait for a move to settle. Its client then tries again.
const moveWait = 10 * time.Second

// successor returns the branch to which a handle has moved, which only its owner may use until the move has settled.
func (d *Door) successor(ctx context.Context, from branch.Access) (branch.Access, error) {
	view, err := d.directory.Successor(ctx, from.View.Handle(), from.View.Branch)
	return branch.Access{View: view}, err
}

func (d *Door) settled(ctx context.Context, from branch.Access) (branch.Access, error) {
	waiting, cancel := context.WithTimeout(ctx, moveWait)
	defer cancel()
	access, err := d.directory.Follow(waiting, from.View)
	if err != nil && waiting.Err() != nil {
		err = branch.ErrBusy.Withf("the branch is being reset or rebased; try again")
	}
	return access, err
}

// onHandle runs a call in whichever branch has its handle. It waits for a move to settle, unless it releases the mount that the move may be waiting for.
func onHandle[Reply any](ctx context.Context, d *Door, access branch.Access, releases bool, call func(branch.Access) (*Reply, error)) (_ *Reply, err error) {
	next := d.settled
	if releases {
		next = d.successor
	}
	for {
		if releases || !access.IsGone() {
			if reply, err := call(access); !errors.Is(err, branch.ErrDiscarded) {
				return reply, err
			}
		}
		if access, err = next(ctx, access); err != nil {
			return nil, err
		}
	}
}

// onBranch runs a call in the one of its handle's branches that it is pinned to. An old branch serves until it is fenced, since its mounts must give back their leases.
func onBranch[Reply any](ctx context.Context, d *Door, access branch.Access, pin branch.ID, call func(branch.Access) (*Reply, error)) (reply *Reply, err error) {
	handle := access.View.Handle()
	if pin > access.View.Branch { // this node is behind, or the move has yet to settle
		view, err := d.directory.Successor(ctx, handle, pin-1)
		if err != nil {
			return nil, err
		}
		if access, err = d.directory.Open(ctx, handle.User()); err != nil || access.View.Branch != pin {
			access = branch.Access{View: view}
		}
	}
	if pin == access.View.Branch {
		if reply, err = call(access); !errors.Is(err, branch.ErrDiscarded) {
			return reply, err
		}
	}
	if _, err := d.directory.Successor(ctx, handle, pin); err != nil {
		return nil, err
	}
	return nil, branch.ErrMoved
}

// pass tells a mount of the branch that has replaced its own.
func (d *Door) pass(ctx context.Context, old branch.Access, pin branch.ID, asker *filewire.Owner) (*filewire.PassReply, error) {
	mount, next := *asker, d.settled
	if mount != 0 {
		next = d.successor
	}
	access, err := next(ctx, branch.Access{View: &branch.View{Branch: pin, Succeeds: old.View.Handle()}})
	if err != nil {
		return nil, err
	}
	opened, err := d.open(ctx, access, nil)
	if err != nil {
		return nil, err
	}
	reply := &filewire.PassReply{Branch: *opened, Move: access.View.Move, Relocated: unrelocated(access.View).Branch <= pin}
	if mount == 0 {
		return reply, nil
	}
	if err := owner.Check(ctx, d.index, access.View, mount); err != nil {
		return nil, err
	}
	if reply.Taken, err = d.describeTree(ctx, access.View, old.Scope.Path); err != nil {
		return nil, err
	}
	reply.All = old.View.Branch != pin
	if !reply.All {
		reply.Changed, reply.All, err = d.tree.Differing(ctx, old.View, access.View)
	}
	return reply, err
}
