package answers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
)

func TestServersDivideOneBudget(t *testing.T) {
	const budget = 64 << 20
	caches := make([]*Cache, 8)
	for i := range caches {
		caches[i] = newCache(budget)
	}
	open := func(c *Cache, branches int) {
		clear(c.branches)
		for id := range branch.ID(branches) {
			c.branches[id] = nil
		}
	}
	open(caches[0], 1000)
	Divide(budget, caches)
	require.Greater(t, caches[0].bytes, int64(budget*7/8))
	table := TableOf("", &schema.Table{Columns: []schema.Column{{Name: "id", Stored: "bigint", Equal: "OPERATOR(pg_catalog.=)"}}, Key: []string{"id"}})
	held := caches[0].copies.of(table, "", pageBits)
	held.mu.Lock()
	held.charge(int(caches[0].copies.most()/2), 0)
	held.mu.Unlock()

	for _, c := range caches {
		open(c, 1000)
	}
	Divide(budget, caches)
	for _, c := range caches {
		require.EqualValues(t, budget/8, c.bytes)
		require.EqualValues(t, 6*budget/8/32, c.room.Load())
	}
	require.Eventually(t, func() bool { return caches[0].copies.bytes.Load() <= budget/8 }, time.Minute, time.Millisecond)
}
