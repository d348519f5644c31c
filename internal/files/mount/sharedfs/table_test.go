package sharedfs

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheTableAndItsHeirsAgreeWithAMap(t *testing.T) {
	random, nodes, model := rand.New(rand.NewPCG(1, 2)), newTable(), map[uint64]*node{}
	var made []*node
	for step := range 20_000 {
		if random.IntN(5) < 3-step/10_000 {
			n, last := &node{}, nodes.lastID
			nodes.add(n)
			require.Greater(t, n.id, last)
			model[n.id], made = n, append(made, n)
		} else if len(made) > 0 {
			n := made[len(made)-1-random.IntN(min(len(made), 500))]
			nodes.remove(n)
			delete(model, n.id)
		}
	}
	heir := newTable()
	for _, id := range slices.Sorted(maps.Keys(model)) {
		heir.put(model[id])
	}
	require.LessOrEqual(t, len(heir.slots), len(nodes.slots))
	for _, found := range []table{nodes, heir} {
		require.Equal(t, len(model), found.count)
		require.Len(t, slices.Collect(found.all), len(model))
		for _, n := range made {
			require.Same(t, model[n.id], found.get(n.id))
		}
	}
}
