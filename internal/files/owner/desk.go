package owner

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// patience is how long a request waits for an owner that commits nothing. It lets the owner give up on one
// silent node, and is less than the control API gives a fork, whose client would otherwise try again and never hear why.
const patience = 7 * time.Second

// recheck bounds the cost of a ring that was lost.
const recheck = time.Second

var errLeft = branch.ErrBusy.Withf("the branch's local mount has left; try again")

// desk is one branch's.
type desk struct {
	index *index.Index
	view  *branch.View
}

// state is both records at one instant. Without an owner the desk is empty.
type state struct {
	owner *index.Entry
	filewire.Desk
}

// The desk's flags are in its entry's GID.
const (
	leaveFlag = 1 << iota
	hailedFlag
)

func stateOf(r index.Reader) state {
	s, record := state{owner: ownerOf(r)}, r.Get(index.Claims, deskKey)
	if e := record.Entry; e != nil {
		s.Desk = filewire.Desk{
			Asked: e.Size, Answered: e.Modified, Hold: e.Changed, Stage: filewire.Stage(e.UID), Rest: filewire.Rest(e.Inode),
			Leave: e.GID&leaveFlag != 0, Hailed: e.GID&hailedFlag != 0,
		}
	}
	s.Version, s.Still = record.Stamp.From, holdOf(r).Stands()
	return s
}

func (s state) put(txn index.Txn) {
	entry := &index.Entry{Size: s.Asked, Modified: s.Answered, Changed: s.Hold, UID: uint32(s.Stage), Inode: uint64(s.Rest)}
	if s.Leave {
		entry.GID |= leaveFlag
	}
	if s.Hailed {
		entry.GID |= hailedFlag
	}
	txn.Put(index.Claims, deskKey, entry)
}

func (s state) ownedBy(owner *index.Entry) bool {
	return s.owner != nil && s.owner.Inode == owner.Inode
}

func (d desk) read(ctx context.Context) (now state, err error) {
	err = d.index.Read(ctx, d.view, func(r index.Reader) error {
		now = stateOf(r)
		return nil
	})
	return now, err
}

func (d desk) update(ctx context.Context, fn func(index.Txn) error) error {
	defer d.index.Ring(ctx, d.view)
	return d.index.Update(ctx, d.view, index.WriteOptions{Passes: true}, fn)
}

// demand is what an owner is asked for.
type demand int

const (
	toSend  demand = iota
	toHold         // and let nothing change until a cut has been taken
	toLeave        // and let nothing change again
)

// ask leaves a request, whose number is then Asked.
func (d desk) ask(ctx context.Context, what demand) (asked state, err error) {
	err = d.update(ctx, func(txn index.Txn) error {
		asked = stateOf(txn)
		if asked.owner == nil {
			return errLeft
		}
		asked.Asked++
		asked.Leave = asked.Leave || what == toLeave
		if what == toHold {
			asked.Hold, asked.Stage = asked.Asked, filewire.HoldWanted
		}
		asked.put(txn)
		return nil
	})
	return asked, err
}

// await returns the desk once it is ready. It gives up on an owner that has left, or has committed nothing for so long.
func (d desk) await(ctx context.Context, owner *index.Entry, limit time.Duration, ready func(filewire.Desk) bool) (filewire.Desk, error) {
	commits, deadline := owner.Size, time.Now().Add(limit)
	for extensions := 0; ; {
		now, err := d.read(ctx)
		switch {
		case err != nil:
			return now.Desk, err
		case !now.ownedBy(owner):
			return now.Desk, errLeft
		case ready(now.Desk):
			return now.Desk, nil
		case time.Now().Before(deadline):
		case now.owner.Size != commits && limit == patience && extensions < maxExtensions:
			commits, deadline = now.owner.Size, time.Now().Add(limit)
			extensions++
		default:
			return now.Desk, branch.ErrOwned.Withf("the local mount at %s owns the branch's files, and has not sent its changes; "+
				"if it is gone for good, 'tine release' takes the branch back without them", owner.Target)
		}
		if err := d.index.Await(ctx, d.view, index.Claims, deskKey, now.Version, min(recheck, time.Until(deadline))); err != nil {
			return now.Desk, err
		}
	}
}

// maxExtensions bounds the wait for an owner that is still sending a backlog.
const maxExtensions = 4

// hear asks, and returns once the owner has answered.
func (d desk) hear(ctx context.Context, what demand, limit time.Duration) error {
	asked, err := d.ask(ctx, what)
	if err == nil {
		_, err = d.await(ctx, asked.owner, limit, func(now filewire.Desk) bool { return now.Answered >= asked.Asked })
	}
	return err
}

func (d desk) catchUp(ctx context.Context) error {
	err := d.hear(ctx, toSend, patience)
	if errors.Is(err, errLeft) { // whoever owns it now began after the call
		return nil
	}
	return err
}

// current returns ErrOwned unless the branch has all of its files, and will recall leases before they change.
func current(r index.Reader) error {
	if err := Admit(r, 0); err != nil && !stateOf(r).Rest.Stands() {
		return err
	}
	return nil
}

// check runs a test at an instant during the call. Main passes all, since it has no owner and never moves.
func check(ctx context.Context, ix *index.Index, view *branch.View, test func(index.Reader) error) error {
	if view.Branch == branch.Main {
		return nil
	}
	return ix.Read(ctx, view, test)
}

// MayCache refuses a lease that has just been granted, if the branch could change without recalling it.
func MayCache(ctx context.Context, ix *index.Index, view *branch.View) error {
	return check(ctx, ix, view, func(r index.Reader) error { return cmp.Or(current(r), staying(r)) })
}

// CatchUp returns once the branch has every change that its owner, if it has one, had made before the call.
func CatchUp(ctx context.Context, ix *index.Index, view *branch.View) error {
	if err := check(ctx, ix, view, current); !errors.Is(err, branch.ErrOwned) {
		return err
	}
	if fault.Planted("skip-owner") {
		return nil
	}
	return desk{ix, view}.catchUp(ctx)
}

// Cut runs cut, which returns a version from index.Cut, so that the version has all that the branch's owner had at the instant of the cut.
// It is for the leader of the branch's shard, and returns ErrBusy if it must be tried again.
func Cut(ctx context.Context, ix *index.Index, view *branch.View, cut func() (branch.Version, error)) error {
	if view.Branch == branch.Main {
		_, err := cut()
		return err
	}
	owned, err := ix.HasOwn(view, index.Claims, ownerKey, 0)
	if err == nil && !owned {
		var at branch.Version
		if at, err = cut(); err == nil {
			owned, err = ix.HasOwn(view, index.Claims, ownerKey, at)
		}
	}
	if err != nil || !owned {
		return err
	}
	if err := (desk{ix, view}).holding(ctx, cut); err != nil {
		return err
	}
	// A cut acknowledges the owner's edits. The owner cannot announce them, since it must answer those who hear.
	if err := ix.Announce(ctx, view, 0); err != nil {
		return branch.ErrBusy.Withf("%v; try again", err)
	}
	return nil
}

func (d desk) holding(ctx context.Context, cut func() (branch.Version, error)) error {
	asked, err := d.ask(ctx, toHold)
	if err != nil {
		return err
	}
	reached := func(stage filewire.Stage) func(filewire.Desk) bool {
		return func(now filewire.Desk) bool { return now.Hold != asked.Hold || now.Stage >= stage }
	}
	now, err := d.await(ctx, asked.owner, patience, reached(filewire.Holding))
	held := err == nil && now.Hold == asked.Hold && now.Stage == filewire.Holding
	if held {
		fault.Point("owner.held")
		_, err = cut()
	}
	done := Answer(ctx, d.index, d.view, &filewire.Answer{Owner: filewire.Owner(asked.owner.Inode), Hold: asked.Hold, Stage: filewire.HoldDone})
	if err == nil && done == nil {
		now, err = d.await(ctx, asked.owner, patience, reached(filewire.HoldKept))
	}
	if err == nil && (!held || now.Hold != asked.Hold || now.Stage != filewire.HoldKept) {
		return branch.ErrBusy.Withf("the branch's local mount did not stand still for the cut; try again")
	}
	return err
}

// Attend returns the desk to its owner, having waited a while for it to change.
func Attend(ctx context.Context, ix *index.Index, view *branch.View, request *filewire.AttendRequest) (*filewire.Desk, error) {
	if err := ix.Attend(ctx, view, index.Claims, deskKey, request.Seen, filewire.AttendWait); err != nil {
		return nil, err
	}
	now, err := desk{ix, view}.read(ctx)
	if err == nil && (now.owner == nil || filewire.Owner(now.owner.Inode) != request.Owner) {
		err = filewire.ErrDisowned
	}
	return &now.Desk, err
}

// Answer moves the desk forward, and never back.
func Answer(ctx context.Context, ix *index.Index, view *branch.View, answer *filewire.Answer) error {
	if answer.Owner == 0 {
		return filewire.ErrDisowned
	}
	return desk{ix, view}.update(ctx, func(txn index.Txn) error {
		if err := Admit(txn, answer.Owner); err != nil {
			return err
		}
		before := stateOf(txn)
		now := before
		now.Answered = max(now.Answered, min(answer.Answered, now.Asked))
		if answer.Hold == now.Hold {
			now.Stage = max(now.Stage, answer.Stage)
		}
		now.Hailed = false
		now.Rest = max(now.Rest, answer.Rest)
		if before.Rest.Stands() && now.Rest != before.Rest {
			txn.Put(index.Files, recallKey, nil)
		}
		if now != before {
			now.put(txn)
		}
		return nil
	})
}
