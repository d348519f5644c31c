package owner

import (
	"context"
	"errors"

	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// Evict is Disown for a caller who wants the branch only if its owner is dead. It leaves alone
// one that answers or commits within filewire.EvictAfter, and one that has taken the branch since the call.
func Evict(ctx context.Context, ix *index.Index, view *branch.View, markLoss func(where string) error) (*filewire.DisownReply, error) {
	d, kept := desk{ix, view}, &filewire.DisownReply{}
	if now, err := d.read(ctx); err != nil || now.owner == nil {
		return kept, err
	}
	asked, err := d.ask(ctx, toSend)
	if err == nil {
		_, err = d.await(ctx, asked.owner, filewire.EvictAfter, func(now filewire.Desk) bool { return now.Answered >= asked.Asked })
	}
	if err == nil || errors.Is(err, errLeft) {
		return kept, nil
	}
	if !errors.Is(err, branch.ErrOwned) {
		return nil, err
	}
	if now, err := d.read(ctx); err != nil || !now.ownedBy(asked.owner) || now.owner.Size != asked.owner.Size {
		return kept, err
	}
	return d.seize(ctx, filewire.Owner(asked.owner.Inode), asked.owner.Target, markLoss)
}
