package node

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/tinedb/tine/internal/base/retry"
)

// The collector runs whenever the room between what is live and its limit has been used, so its cost
// has no bound as the two meet. Clients and their requests need what they need. So the caches give way.
const (
	memoryEvery = 250 * time.Millisecond
	// Of the limit: the caches shrink while more than crowdedHeap is live, and grow back under calmHeap.
	crowdedHeap, calmHeap = 0.6, 0.5
	leastCaches           = 1.0 / 8
	// leastRoom is kept above what is live even if that passes the budget, since a node that only collects serves nobody.
	leastRoom = 1.25
)

// heapLimit leaves room for what is outside Go's heap: Pebble's cache and the SQL parser's
// heap, and the program and the memtables, which no budget shrinks.
func heapLimit(budget int64) int64 {
	const fixed = 80 << 20
	return max(budget/2, budget*3/4-fixed)
}

// sizeCaches gives the caches a part, up to 1, of their shares of the budget.
func (n *node) sizeCaches(part float64) {
	budget := int64(part * float64(n.config.MemoryBytes))
	n.index.SetCacheBytes(budget / 4)
	for _, store := range n.blobs {
		store.SetCacheBytes(budget / 16)
	}
}

// keepRoom sizes the caches after each collection, until ctx ends.
func (n *node) keepRoom(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	limit, part, seen := float64(heapLimit(n.config.MemoryBytes)), 1.0, uint64(0)
	for retry.Sleep(ctx, memoryEvery) {
		metrics.Read(samples)
		if samples[0].Value.Uint64() == seen {
			continue
		}
		seen = samples[0].Value.Uint64()
		live := float64(samples[1].Value.Uint64() + samples[2].Value.Uint64())
		switch {
		case live > crowdedHeap*limit:
			part = max(part*0.7, leastCaches)
		case live < calmHeap*limit:
			part = min(part*1.1, 1)
		}
		n.sizeCaches(part)
		debug.SetMemoryLimit(int64(max(limit, leastRoom*live)))
	}
}
