package router

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/base/share"
	"github.com/tinedb/tine/internal/branch"
)

const (
	// restFor is how many times as long as it took a count serves those who ask roughly. They then cost a server a twentieth of one backend.
	restFor = 20
	// stalest bounds that.
	stalest = time.Minute
)

// held is the count of a server's versions, which reads thousands of rows of each table. Monitoring asks every
// node for every server's, so a count for each question would cost as the square of the cluster.
type held struct {
	counting share.Round
	last     atomic.Pointer[heldCount]
}

type heldCount struct {
	branch.Usage
	ended time.Time
	took  time.Duration
}

// fresh returns a count that began after the call.
func (h *held) fresh(ctx context.Context, count func(context.Context) (branch.Usage, error)) (branch.Usage, error) {
	return h.rough(ctx, count, 0)
}

// rough may return an earlier one. counters is how many nodes count this server.
func (h *held) rough(ctx context.Context, count func(context.Context) (branch.Usage, error), counters int) (branch.Usage, error) {
	recent := func() bool {
		last := h.last.Load()
		return last != nil && time.Since(last.ended) < min(last.took*time.Duration(restFor*counters), stalest)
	}
	if !recent() {
		err := h.counting.Do(ctx, func(ctx context.Context) error {
			began := time.Now()
			usage, err := count(ctx)
			if err == nil {
				h.last.Store(&heldCount{usage, time.Now(), time.Since(began)})
			}
			return err
		})
		if err != nil {
			return branch.Usage{}, err
		}
	}
	return h.last.Load().Usage, nil
}
