package owner

import (
	"context"
	"errors"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// When a handle moves, its owner goes with it. These records are in index.Claims, beside the owner's.
const (
	// movingKey marks the old branch until it is fenced. Meanwhile it gets no lease, and neither gains nor loses an owner.
	movingKey = " moving"
	// handedKey marks the new one, so that a late repeat cannot bring back an owner that has left.
	handedKey = " handed"
	// stillKey has the latest hold of a rebase for its Size. While that stands, the owner accepts no change.
	stillKey = " still"
	// firstClaim precedes the keys of the files that default mounts have locked, and follows all of this package's.
	firstClaim = "!"
)

var errMoving = branch.ErrBusy.Withf("the branch is being reset or rebased; try again")

// staying refuses what would outlast a branch whose handle is moving. A later try of the caller's goes to the new branch.
func staying(r index.Reader) error {
	if holdOf(r).Stands() {
		return errMoving
	}
	return AdmitClaim(r)
}

// AdmitClaim refuses to take or drop one once HandOver has copied the branch's, since the next branch would not know.
func AdmitClaim(r index.Reader) error {
	if r.Get(index.Claims, movingKey).Entry != nil {
		return errMoving
	}
	return nil
}

// HandOver ends all caching under leases of a branch that is about to be fenced, and gives the next its locks, its followers, and its owner with one request to answer. It may be repeated.
func HandOver(ctx context.Context, ix *index.Index, from, to *branch.View) error {
	var owner *index.Entry
	var claims []index.Record
	err := ix.Update(ctx, from, index.WriteOptions{Overdraw: true, Passes: true}, func(txn index.Txn) error {
		owner, claims = ownerOf(txn), slices.Collect(txn.Scan(index.Claims, firstClaim, ""))
		txn.Put(index.Claims, movingKey, &index.Entry{})
		txn.Put(index.Files, recallKey, nil)
		return nil
	})
	if err == nil {
		err = ix.CarryFollowers(ctx, from, to, func(h index.Holder) index.Holder { return index.Holder(filewire.MovedHolder(uint64(h), to.Branch)) })
	}
	if err == nil && (owner != nil || claims != nil) {
		err = ix.Update(ctx, to, index.WriteOptions{Overdraw: true, Passes: true}, func(txn index.Txn) error {
			if txn.Get(index.Claims, handedKey).Entry != nil {
				return nil
			}
			txn.Put(index.Claims, handedKey, &index.Entry{})
			for _, claim := range claims {
				txn.Put(index.Claims, claim.Key, claim.Entry)
			}
			if owner != nil {
				txn.Put(index.Claims, ownerKey, &index.Entry{Inode: owner.Inode, Target: owner.Target})
				state{Desk: filewire.Desk{Asked: 1}}.put(txn)
			}
			return nil
		})
	}
	return unlessFenced(err)
}

// AwaitArrival follows the old branch's fence, and returns once the owner, if there is one, shows the new branch or has been released.
func AwaitArrival(ctx context.Context, ix *index.Index, from, to *branch.View) error {
	ix.Ring(ctx, from)
	d := desk{ix, to}
	now, err := d.read(ctx)
	if err == nil && now.owner != nil {
		_, err = d.await(ctx, now.owner, patience, func(now filewire.Desk) bool { return now.Answered >= min(now.Asked, 1) })
	}
	if errors.Is(err, errLeft) {
		return nil
	}
	return unlessFenced(err)
}

// unlessFenced forgives a step of a move that another node has taken past it.
func unlessFenced(err error) error {
	if errors.Is(err, branch.ErrDiscarded) {
		return nil
	}
	return err
}

// Hail returns ErrOwned if the branch has an owner that does not answer. It asks for none of its changes.
func Hail(ctx context.Context, ix *index.Index, view *branch.View) error {
	d := desk{ix, view}
	now, err := d.read(ctx)
	if err != nil || now.owner == nil {
		return unlessFenced(err)
	}
	err = d.update(ctx, func(txn index.Txn) error {
		now = stateOf(txn)
		if now.owner == nil {
			return errLeft
		}
		now.Hailed = true
		now.put(txn)
		return nil
	})
	if err == nil {
		_, err = d.await(ctx, now.owner, patience, func(now filewire.Desk) bool { return !now.Hailed })
	}
	if errors.Is(err, errLeft) {
		return nil
	}
	return unlessFenced(err)
}

func holdOf(r index.Reader) branch.Hold {
	if entry := r.Get(index.Claims, stillKey).Entry; entry != nil {
		return branch.Hold(entry.Size)
	}
	return 0
}

// Still returns once the branch's owner, if it has one, has sent all its changes and accepts no more. With a hold that does not stand, it ends that.
func Still(ctx context.Context, ix *index.Index, view *branch.View, hold branch.Hold) error {
	d := desk{ix, view}
	var asked state
	err := d.update(ctx, func(txn index.Txn) error {
		txn.Put(index.Claims, stillKey, &index.Entry{Size: int64(max(hold, holdOf(txn)))})
		asked = stateOf(txn)
		if asked.owner != nil {
			asked.Asked++
			asked.put(txn)
		}
		return nil
	})
	if err == nil && asked.owner != nil && hold.Stands() {
		_, err = d.await(ctx, asked.owner, patience, func(now filewire.Desk) bool { return now.Answered >= asked.Asked })
	}
	return err
}
