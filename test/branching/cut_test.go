package branching_test

import (
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
)

// A writer counts up in a row, a file and an object in turn. Every fork must show one instant of that.
func TestCutsAreExact(t *testing.T) {
	for name, depth := range map[string]int{"main": 0, "branch": 2} {
		t.Run(name, func(t *testing.T) {
			parent := newSite(t)
			for range depth {
				parent = parent.fork()
			}
			parent.set("n", "0")
			var acknowledged atomic.Int64 // writes, three for each number
			defer keepDoing(func(i int) {
				parent.put(place{stores[i%3], "n"}, strconv.Itoa(1+i/3))
				acknowledged.Add(1)
			})()

			for acknowledged.Load() < 300 && !t.Failed() {
				least := acknowledged.Load()
				forked := shared.Fork(t, parent.Name)
				most := acknowledged.Load() + 1
				fork := open(t, parent.area, forked)
				row, file, object := counters(t, fork.read())
				require.True(t, row >= file && file >= object && object >= row-1, "row %d, file %d, object %d", row, file, object)
				require.GreaterOrEqual(t, row+file+object, least)
				require.LessOrEqual(t, row+file+object, most)
			}
		})
	}
}

// Merges raise a counter in all three stores at once. Whoever has seen it in one must see it in the next.
func TestMergesAreSeenWhole(t *testing.T) {
	for name, depth := range map[string]int{"main": 0, "branch": 1} {
		t.Run(name, func(t *testing.T) {
			target := newSite(t)
			for range depth {
				target = target.fork()
			}
			target.set("n", "0")
			source := target.fork()
			defer keepDoing(func(i int) {
				source.set("n", strconv.Itoa(i+1))
				source.mustLand(target)
			})()

			var highest int64
			for round := 0; highest < 30 && !t.Failed(); round++ {
				for _, store := range stores {
					seen := contents{}
					require.NoError(t, target.readStore(t.Context(), store, seen))
					n := number(t, seen[place{store, "n"}])
					require.GreaterOrEqual(t, n, highest, "in %s", store)
					highest = n
				}
				if round%10 == 0 {
					row, file, object := counters(t, target.fork().read())
					require.True(t, row == file && file == object, "row %d, file %d, object %d", row, file, object)
				}
			}
		})
	}
}

// keepDoing calls step with 0, 1, 2 and so on, until stop is called.
func keepDoing(step func(i int)) (stop func()) {
	var stopping atomic.Bool
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for i := 0; !stopping.Load(); i++ {
			step(i)
		}
	}()
	return func() {
		stopping.Store(true)
		<-stopped
	}
}

func number(t *testing.T, text string) int64 {
	n, err := strconv.ParseInt(text, 10, 64)
	require.NoError(t, err)
	return n
}

func counters(t *testing.T, c contents) (row, file, object int64) {
	in := func(store api.Store) int64 { return number(t, c[place{store, "n"}]) }
	return in(stores[0]), in(stores[1]), in(stores[2])
}
