// Package owner is the cluster's side of a local mount, which owns a branch's files and sends its changes late.
//
// Two records in the branch's shard carry the whole protocol, so it survives the loss of any node and rests on no clock.
// One names the owner, and bars every other writer. The other is a desk, on which readers and cuts ask for what the owner
// has not sent yet. What must hold:
//
//   - Every commit of the owner takes the tree to a state that its mount really had.
//   - Nobody reads an owned tree until the owner has answered a request made during that read, unless the owner is resting.
//   - A cut stands only if the owner says afterwards that it let nothing change meanwhile.
//   - Only the owner or a user ends ownership. Silence does not, since a paused owner still has closed files.
package owner

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

const (
	// ownerKey and deskKey are in index.Claims, where no claim's key starts with a space. The owner's entry has its
	// secret for an Inode, its place for a Target, and the number of its last commit for a Size.
	ownerKey = " owner"
	deskKey  = " desk"
	// recallKey is in index.Files and is no path's. Deleting it changes nothing, but recalls every lease.
	recallKey = "\x00\x00\x00\x00"

	maxWhere = 512
	// leaveWait is how long a writer waits for an owner that may just have been unmounted.
	leaveWait = 250 * time.Millisecond
	// lastCall is how long an owner has to answer before its branch is taken from it.
	lastCall = 2 * time.Second
)

func ownerOf(r index.Reader) *index.Entry { return r.Get(index.Claims, ownerKey).Entry }

// Admit refuses a writer of the branch's files unless it is their owner, or they have none and it claims to be none.
func Admit(r index.Reader, writer filewire.Owner) error {
	switch entry := ownerOf(r); {
	case writer != 0 && (entry == nil || filewire.Owner(entry.Inode) != writer):
		return filewire.ErrDisowned
	case writer == 0 && entry != nil:
		return branch.ErrOwned.Withf("the local mount at %s owns the branch's files; unmount it first, or if it is gone, run 'tine release'", entry.Target)
	}
	return nil
}

// Advance admits a commit. An owner numbers its own, and gets index.ErrApplied however late it repeats one.
func Advance(txn index.Txn, writer filewire.Owner, number int64) error {
	if err := Admit(txn, writer); err != nil || writer == 0 {
		return err
	}
	entry := *ownerOf(txn)
	if number <= entry.Size {
		return index.ErrApplied
	}
	if number > entry.Size+1 { // the cluster has been restored to before the last
		return filewire.ErrDisowned
	}
	entry.Size = number
	txn.Put(index.Claims, ownerKey, &entry)
	// The owner's programs have not heard of other mounts' locks. So those are lost, or their holders would write over what they have not read.
	for _, claim := range slices.Collect(txn.Scan(index.Claims, firstClaim, "")) {
		txn.Put(index.Claims, claim.Key, nil)
	}
	return nil
}

// Check is Admit at an instant during the call.
func Check(ctx context.Context, ix *index.Index, view *branch.View, client filewire.Owner) error {
	return ix.Read(ctx, view, func(r index.Reader) error { return Admit(r, client) })
}

// Take gives a branch an owner, once every other client has stopped caching it.
func Take(ctx context.Context, ix *index.Index, view *branch.View, request *filewire.TakeRequest) error {
	switch {
	case view.Branch == branch.Main:
		return branch.ErrInvalid.Withf("main is shared, so no local mount can own it; fork it first")
	case request.Owner == 0 || len(request.Where) > maxWhere:
		return branch.ErrInvalid.Withf("an owner needs a number, and a description of at most %d bytes", maxWhere)
	}
	var once index.WriteOptions // or a copy that a node had delayed could follow the owner's leaving
	once.ID = request.ID()
	err := WhenFree(ctx, ix, view, func() error {
		return ix.Update(ctx, view, once, func(txn index.Txn) error {
			if err := cmp.Or(Admit(txn, 0), staying(txn)); err != nil {
				return err
			}
			txn.Put(index.Claims, ownerKey, &index.Entry{Inode: uint64(request.Owner), Target: request.Where})
			txn.Put(index.Claims, deskKey, &index.Entry{})
			txn.Put(index.Files, recallKey, nil)
			return nil
		})
	})
	if errors.Is(err, index.ErrApplied) { // by an earlier copy, or by the client's giving up
		return Check(ctx, ix, view, request.Owner)
	}
	return err
}

// WhenFree runs write, and once more if an owner was in its way and leaves within a moment.
func WhenFree(ctx context.Context, ix *index.Index, view *branch.View, write func() error) error {
	err := write()
	if !errors.Is(err, branch.ErrOwned) {
		return err
	}
	// One that is leaving has stopped answering. One that answers may be about to notice that it has been unmounted.
	d := desk{ix, view}
	if silent := d.catchUp(ctx); silent != nil {
		return silent
	}
	if now, err := d.read(ctx); err == nil && now.owner != nil {
		_, _ = d.await(ctx, now.owner, leaveWait, func(filewire.Desk) bool { return false }) // write says what came of it
	}
	return write()
}

// Leave ends the ownership of a mount at its own wish. It waits for no move, since that may be stuck for longer than the mount
// lasts, and would then wait for it in turn. It returns ErrMoved if the mount is to be handed to the next branch, and must leave that.
func Leave(ctx context.Context, ix *index.Index, view *branch.View, leaving filewire.Owner) error {
	return desk{ix, view}.update(ctx, func(txn index.Txn) error {
		if txn.Get(index.Claims, movingKey).Entry != nil {
			return branch.ErrMoved
		}
		if Admit(txn, leaving) == nil {
			removeOwner(txn)
		}
		return nil
	})
}

func removeOwner(txn index.Txn) {
	txn.Put(index.Claims, ownerKey, nil)
	txn.Put(index.Claims, deskKey, nil)
}

// Release ends the ownership of whichever mount has the branch. It first gives the mount a moment to send what it has.
// If the mount may still have something, markLoss must succeed before anyone can see the branch without that.
func Release(ctx context.Context, ix *index.Index, view *branch.View, markLoss func(where string) error) (*filewire.DisownReply, error) {
	d := desk{ix, view}
	now, err := d.read(ctx)
	if err != nil || now.owner == nil {
		return &filewire.DisownReply{}, err
	}
	leaving, where := filewire.Owner(now.owner.Inode), now.owner.Target
	if d.hear(ctx, toLeave, lastCall) != nil {
		return d.seize(ctx, leaving, where, markLoss)
	}
	_, err = d.end(ctx, leaving, true)
	return &filewire.DisownReply{Where: where, Synced: true}, err
}

// seize removes an owner that does not answer.
func (d desk) seize(ctx context.Context, silent filewire.Owner, where string, markLoss func(where string) error) (*filewire.DisownReply, error) {
	rested, err := d.end(ctx, silent, false)
	if errors.Is(err, errUnsent) {
		if err = markLoss(where); err == nil {
			_, err = d.end(ctx, silent, true)
		}
	}
	return &filewire.DisownReply{Where: where, Synced: rested}, err
}

var errUnsent = errors.New("the owner may have changes that it has not sent")

// end removes an owner, if it still is one. Without force it removes only one that is resting.
func (d desk) end(ctx context.Context, leaving filewire.Owner, force bool) (ended bool, _ error) {
	err := d.update(ctx, func(txn index.Txn) error {
		ended = Admit(txn, leaving) == nil
		switch {
		case staying(txn) != nil:
			return staying(txn)
		case ended && !force && !stateOf(txn).Rest.Stands():
			return errUnsent
		case ended:
			removeOwner(txn)
		}
		return nil
	})
	return ended && err == nil, err
}
