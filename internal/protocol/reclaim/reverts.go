package reclaim

import (
	"context"
	"log/slog"

	"github.com/tinedb/tine/internal/branch"
)

// aroundBytes bounds what one round tells main's shard, in one entry of its log.
const aroundBytes = 4 << 20

// survey finds the files that the reverts need of the merges which main's shard is about to pass. One for which it cannot keeps them all.
func (r *Reclaimer) survey(ctx context.Context, retention *branch.Retention) {
	if len(retention.Reverts) == 0 {
		return
	}
	passed, err := r.Index.MainsHorizon(ctx)
	room := aroundBytes
	for i := 0; i < len(retention.Reverts) && err == nil; i++ {
		revert := &retention.Reverts[i]
		if revert.Before.Index < passed || revert.Before.Index >= retention.Horizon.Index[branch.MainShard] {
			continue
		}
		var keys []string
		keys, err = r.Around(ctx, revert.Undo)
		size := 0
		for _, key := range keys {
			size += len(key)
		}
		if err == nil && size <= room {
			revert.Around, revert.Known, room = keys, true, room-size
		}
	}
	if err != nil && ctx.Err() == nil {
		slog.Warn("some merges will keep all of main's earlier files for their reverts", "error", err)
	}
}
