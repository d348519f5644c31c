package branching_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
)

// measured reports whether reclaim has ended, and each store has said what it holds. One that is slow to answer is reported with an error.
func measured(status api.Status) bool {
	return status.Discarded == 0 && !slices.ContainsFunc(status.Stores, func(s api.StoreStatus) bool { return s.Error != "" })
}

// settled returns what the stores hold once reclaim has nothing left to do.
func settled(t *testing.T) map[api.Store]api.Usage {
	shared.AwaitReclaim(t)
	shared.AwaitPruning(t)
	held := map[api.Store]api.Usage{}
	for _, store := range awaitStatus(t, measured).Stores {
		held[store.Store] = store.Held
	}
	return held
}

func TestDiscardedSpaceComesBack(t *testing.T) {
	main := newSite(t)
	before := settled(t)
	parent := main.fork()
	var pairs []string
	for i := range 30 {
		pairs = append(pairs, fmt.Sprint("k", i), strings.Repeat(rand.Text(), 100))
		parent.set(pairs[2*i], pairs[2*i+1])
	}
	child := parent.fork()
	parent.discard()
	for store, held := range settled(t) {
		require.Greater(t, held.Bytes+held.Versions, before[store].Bytes+before[store].Versions, store)
	}
	require.Equal(t, everywhere(pairs...), child.read())

	child.discard()
	for store, held := range settled(t) {
		require.LessOrEqual(t, held.Versions, before[store].Versions, store)
	}
}

func TestMergedContentsOutliveTheirWriter(t *testing.T) {
	main := newSite(t)
	main.set("rewritten", "0")
	old, writer := main.fork(), main.fork()
	large := strings.Repeat(rand.Text(), 10_000)
	writer.set("k", large)
	writer.mustLand(main)
	writer.discard()
	for i := range 20 {
		main.set("rewritten", fmt.Sprint(i+1))
	}
	settled(t)
	require.Equal(t, everywhere("k", large, "rewritten", "20"), main.read())
	require.Equal(t, everywhere("rewritten", "0"), old.read())
}

func TestAccessEndsWithTheBranch(t *testing.T) {
	main := newSite(t)
	discarded := main.fork()
	forks, err := shared.Client.Branches(t.Context(), api.ForkRequest{TTLSeconds: 3600})
	require.NoError(t, err)
	expired := open(t, main.area, forks[0])
	discarded.set("k", "v")
	expired.set("k", "v")

	discarded.discard()
	require.NoError(t, shared.Client.Renew(t.Context(), api.RenewRequest{Branches: []string{expired.Name}, TTLSeconds: 0.01}))
	requireShut := func(s *site) {
		for _, store := range stores {
			require.ErrorContains(t, s.readStore(t.Context(), store, contents{}), "discarded", store)
		}
	}
	requireShut(discarded)
	awaitStatus(t, func(status api.Status) bool { return status.Branches == 1 && status.Discarded == 0 })
	requireShut(expired)
}
