// Package indextest runs real index shards in one process, and stands in for
// the manifest by handing out branch ids.
package indextest

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/consensus/consensustest"
	"github.com/tinedb/tine/internal/index"
)

// Cluster is a set of nodes that stops with its test.
type Cluster struct {
	*consensustest.Cluster
	Main *branch.View

	t      testing.TB
	shards int
	forks  atomic.Uint64

	mu      sync.Mutex
	indexes map[int]*index.Index
}

// Start runs that many nodes. A zero config.Shards means two.
func Start(t testing.TB, nodes int, config index.Config) *Cluster {
	t.Helper()
	config.Shards = cmp.Or(config.Shards, 2)
	c := &Cluster{Main: &branch.View{Branch: branch.Main}, t: t, shards: config.Shards, indexes: map[int]*index.Index{}}
	var starting *index.Index
	c.Cluster = consensustest.Start(t, consensustest.Options{
		Nodes: nodes,
		Groups: func(int) []consensus.GroupSpec {
			starting = index.New(config)
			t.Cleanup(starting.Close)
			return starting.Groups()
		},
		Started: func(node int, host *consensus.Host) {
			starting.Start(host)
			c.mu.Lock()
			defer c.mu.Unlock()
			c.indexes[node] = starting
		},
	})
	return c
}

// Index returns the Index that a node has had since it last started.
func (c *Cluster) Index(node int) *index.Index {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.indexes[node]
}

// Cut takes a cut of a branch on whichever node leads its shard.
func (c *Cluster) Cut(view *branch.View) (cut *branch.Cut) {
	c.t.Helper()
	c.Await("a cut", func() bool {
		x := c.Index(c.Leader(index.GroupOf(view.Shard)))
		version, err := x.Cut(context.Background(), view, func(context.Context, branch.Version) error { return nil })
		require.NotErrorIs(c.t, err, branch.ErrDiscarded)
		cut = &branch.Cut{Branch: view.Branch, Index: version}
		return err == nil
	})
	return cut
}

// Fork returns a new child of parent, as it is now.
func (c *Cluster) Fork(parent *branch.View) *branch.View {
	c.t.Helper()
	return c.ForkAt(parent, c.Cut(parent))
}

// ForkAt returns a new child of parent, as it was at cut.
func (c *Cluster) ForkAt(parent *branch.View, cut *branch.Cut) *branch.View {
	id := branch.Main + branch.ID(c.forks.Add(1))
	return &branch.View{Branch: id, Shard: branch.Home(id, c.shards), Parent: parent, Cut: cut}
}
