package node

import (
	"context"
	"runtime/metrics"
	"time"

	"github.com/tinedb/tine/internal/base/retry"
)

// The collector runs whenever the room between what is live and its limit has been used, so its cost
// has no bound as the two meet. Clients and their requests need what they need. So the caches give way.
const (
	memoryEvery = 250 * time.Millisecond
	// The caches shrink while the heap may grow to less than crowdedRoom times what is live, and grow back past calmRoom.
	crowdedRoom, calmRoom = 1.7, 1.95
	leastCaches           = 1.0 / 8
)

// heapLimit leaves room for what is outside Go's heap: Pebble's cache and the SQL parser's
// heap, and the program and the memtables, which no budget shrinks.
func heapLimit(budget int64) int64 {
	const fixed = 128 << 20
	return max(budget/2, budget*3/4-fixed)
}

// nameLimit is for one lineage's names, which no cache can evict. A small budget is mostly taken by what every node needs.
func nameLimit(budget int64) int64 {
	const needed = 320 << 20
	return max(budget/16, (budget-needed)/4)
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
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	part, seen := 1.0, uint64(0)
	for retry.Sleep(ctx, memoryEvery) {
		metrics.Read(samples)
		if samples[0].Value.Uint64() == seen {
			continue
		}
		seen = samples[0].Value.Uint64()
		live, goal := float64(samples[1].Value.Uint64()), float64(samples[2].Value.Uint64())
		switch {
		case goal < crowdedRoom*live:
			part = max(part*0.8, leastCaches)
		case goal > calmRoom*live:
			part = min(part*1.1, 1)
		}
		n.sizeCaches(part)
	}
}
