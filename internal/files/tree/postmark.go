package tree

// A commit can leave a postmark, for a client that must know later whether the branch shows it. Postmarks lie among the files, so
// a reset or a restore takes one back just when it takes back its commit. They stay out of merges, and a rebase carries them.
// A commit that was barred has a postmark too, with no size.

import (
	"context"
	"fmt"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// postmarksOf begins the keys of a handle's postmarks, which sort before every path's.
func postmarksOf(view *branch.View) string {
	return fmt.Sprintf("\x00\x00\x01%x ", uint64(view.Handle()))
}

func postmarkKey(view *branch.View, id [16]byte) string {
	return fmt.Sprintf("%s%x", postmarksOf(view), id)
}

// leavePostmark refuses a commit that has one already.
func leavePostmark(txn index.Txn, view *branch.View, id [16]byte) error {
	switch postmark := txn.Get(index.Files, postmarkKey(view, id)).Entry; {
	case postmark == nil:
		txn.Put(index.Files, postmarkKey(view, id), &index.Entry{Size: 1})
		return nil
	case postmark.Size == 0:
		return filewire.ErrStale.Withf("the commit was given up before it arrived")
	}
	return index.ErrApplied
}

// Settle reports which commits a branch shows.
func (t *Tree) Settle(ctx context.Context, view *branch.View, request *filewire.SettleRequest) ([]bool, error) {
	if len(request.IDs) > filewire.MaxSettled {
		return nil, branch.ErrInvalid.Withf("a call may ask after %d commits", filewire.MaxSettled)
	}
	shown, open := make([]bool, len(request.IDs)), false // open is of the last
	look := func(r index.Reader) error {
		for i, id := range request.IDs {
			postmark := r.Get(index.Files, postmarkKey(view, id)).Entry
			shown[i], open = postmark != nil && postmark.Size > 0, postmark == nil
		}
		return nil
	}
	if err := t.index.Read(ctx, view, look); err != nil || !open || !request.Bar || view.ReadOnly {
		return shown, err
	}
	return shown, t.index.Update(ctx, view, index.WriteOptions{Overdraw: true}, func(txn index.Txn) error {
		err := look(txn)
		if open {
			txn.Put(index.Files, postmarkKey(view, request.IDs[len(request.IDs)-1]), &index.Entry{})
		}
		return err
	})
}

// CarryPostmarks gives a rebase's heir the postmarks of the branch that it has taken, whose writers are held.
func CarryPostmarks(ctx context.Context, ix *index.Index, old, heir *branch.View) error {
	var postmarks []index.Record
	err := ix.Read(ctx, old, func(r index.Reader) error {
		postmarks = slices.Collect(r.Scan(index.Files, postmarksOf(old), postmarksOf(old)+"\xff"))
		return nil
	})
	for batch := range slices.Chunk(postmarks, filewire.MaxSettled) {
		if err != nil {
			break
		}
		err = ix.Update(ctx, heir, index.WriteOptions{Overdraw: true, Passes: true}, func(txn index.Txn) error {
			for _, postmark := range batch {
				txn.Put(index.Files, postmark.Key, postmark.Entry)
			}
			return nil
		})
	}
	return err
}
