package pool

import (
	"context"
	_ "embed"
	"maps"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// A backend keeps plans and catalog entries for every branch that it has served, and gives none back. One that is
// in steady use never ends by itself. So the keeper notes those that have grown large, and the pool replaces them between clients.

//go:embed sql/outgrown.sql
var outgrownSQL string

const (
	weighEvery = 10 * time.Second
	// A new backend costs a login and its plans. One that serves a large application's tests settles at about 190 MB, so it is spared while there is room.
	mostBytes, mostBytesIfShort = 256 << 20, 64 << 20
)

func (k *Keeper) keepWeighing() {
	for retry.Sleep(k.ctx, weighEvery) {
		ctx, cancel := context.WithTimeout(k.ctx, weighEvery)
		err := k.weigh(ctx, mostBytes, mostBytesIfShort)
		cancel()
		if sqlstate.Of(err) == sqlstate.Denied { // a managed server, which runs no branch
			return
		}
	}
}

func (k *Keeper) weigh(ctx context.Context, most, mostIfShort int64) error {
	backends := map[int64]*Backend{}
	k.mu.Lock()
	for b := range k.roll {
		backends[int64(b.PID)] = b
	}
	k.mu.Unlock()
	if len(backends) == 0 {
		return nil
	}
	large, err := ask.All[int64](ctx, k.admin, outgrownSQL, slices.Collect(maps.Keys(backends)), most, mostIfShort)
	for _, pid := range large {
		backends[pid].outgrown.Store(true)
	}
	return err
}

// retires reports whether an idle backend should end rather than go to a holder. It does not while that may miss what it left there.
func (b *Backend) retires(h Holder) bool {
	return b.outgrown.Load() && (h == nil || b.SoiledBy != h && b.DrawnBy != h)
}
