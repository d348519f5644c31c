package index

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index/shard"
)

func heapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// The heap that 100,000 views hold is measured, not estimated. They hang from
// chains 30 deep, and scatter their writes over what they inherit.
func TestCacheStaysWithinBudget(t *testing.T) {
	const budget = 32 << 20
	random, id := rand.New(rand.NewPCG(1, 0)), branch.Main
	child := func(parent *layer, writes int) *layer {
		id++
		l := blankOver(parent, 0, layerID{id, shard.Latest}).edit()
		for range writes {
			key := keyOf(Files, fmt.Sprintf("src/pkg%04d/file.go", random.IntN(10_000)))
			entry := &Entry{Extents: []blob.Extent{{Blob: blob.NewID(id, 1)}}}
			l.set(key, &Record{Key: key[1:], Entry: entry, Stamp: Stamp{Branch: id}})
		}
		return l
	}
	before, c := heapBytes(), newCache()
	c.resize(budget)
	for range 10 {
		var parent *layer
		for range 30 {
			parent = child(parent, 100)
		}
		for range 10_000 {
			c.put(child(parent, 5))
		}
	}
	held := heapBytes() - before
	t.Logf("%d views in %d bytes", len(c.slots), held)
	require.Less(t, held, int64(budget))
	require.Greater(t, held, int64(budget/3))
	require.NotNil(t, c.get(layerID{id, shard.Latest}))
}

func TestInheritedKeepsCutsApartAndForgets(t *testing.T) {
	c := inherited{budget: 100 * recordBytes}
	for cut := range branch.Version(1000) {
		c.put(keyAt{"key", cut}, &sighting{Record: Record{Stamp: Stamp{From: cut}}})
	}
	for cut := branch.Version(900); cut < 1000; cut++ {
		require.Equal(t, cut, c.get(keyAt{"key", cut}).Stamp.From)
	}
	require.Nil(t, c.get(keyAt{"key", 1000}))
	require.Nil(t, c.get(keyAt{"key", 700}))
}
