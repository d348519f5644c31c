package index_test

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/index/indextest"
)

const benchKeys = 100_000

func benchKey(i int) string { return fmt.Sprintf("src/pkg%04d/file%02d.go", i/100, i%100) }

// benchChain fills main, and returns it and 30 generations that each rewrote 100 keys.
func benchChain(b *testing.B) (*indextest.Cluster, []*branch.View) {
	c := indextest.Start(b, 3, index.Config{})
	writes := files{}
	for i := range benchKeys {
		writes[benchKey(i)] = "main"
	}
	require.NoError(b, write(b.Context(), c.Index(0), c.Main, writes))
	chain := []*branch.View{c.Main}
	for depth := range 30 {
		view := c.Fork(chain[depth])
		clear(writes)
		for range 100 {
			writes[benchKey(rand.IntN(benchKeys))] = "fork"
		}
		require.NoError(b, write(b.Context(), c.Index(0), view, writes))
		chain = append(chain, view)
	}
	c.Settle()
	return c, chain
}

// loop also reports the processor time of all three nodes.
func loop(b *testing.B, op func() error) {
	used := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	before := used()
	for b.Loop() {
		if err := op(); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(used()-before)/float64(b.N), "cpu-ns/op")
}

func benchOn(b *testing.B, depths []int, ops map[string]func(*testing.B, *index.Index, *branch.View) error) {
	c, chain := benchChain(b)
	for name, op := range ops {
		for offset, role := range []string{"leader", "follower"} {
			for _, depth := range depths {
				b.Run(fmt.Sprintf("%s/%s/depth=%d", name, role, depth), func(b *testing.B) {
					x := c.Index((c.Leader(index.GroupOf(chain[depth].Shard)) + offset) % 3)
					loop(b, func() error { return op(b, x, chain[depth]) })
				})
			}
		}
	}
}

func BenchmarkRead(b *testing.B) {
	benchOn(b, []int{0, 1, 30}, map[string]func(*testing.B, *index.Index, *branch.View) error{
		"get": func(b *testing.B, x *index.Index, view *branch.View) error {
			return x.Read(b.Context(), view, func(r index.Reader) error {
				if r.Get(index.Files, benchKey(rand.IntN(benchKeys))).Entry == nil {
					return branch.ErrNotFound
				}
				return nil
			})
		},
		"list100": func(b *testing.B, x *index.Index, view *branch.View) error {
			return x.Read(b.Context(), view, func(r index.Reader) error {
				first, found := rand.IntN(benchKeys-100), 0
				for range r.Scan(index.Files, benchKey(first), benchKey(first+100)) {
					found++
				}
				if found != 100 {
					return branch.ErrNotFound
				}
				return nil
			})
		},
	})
}

func BenchmarkWrite(b *testing.B) {
	benchOn(b, []int{0, 30}, map[string]func(*testing.B, *index.Index, *branch.View) error{
		"put": func(b *testing.B, x *index.Index, view *branch.View) error {
			return write(b.Context(), x, view, files{benchKey(rand.IntN(benchKeys)): "new"})
		},
	})
}
