package consensus_test

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/consensus/consensustest"
)

const (
	everywhere consensus.GroupID = 1
	shard      consensus.GroupID = 2
	groupCount                   = 4
)

func TestMain(m *testing.M) {
	if os.Getenv("TINE_TEST_LOG") == "" {
		slog.SetDefault(slog.New(slog.DiscardHandler))
	}
	_ = flag.Set("test.parallel", "8") // the tests mostly wait for timeouts
	os.Exit(m.Run())
}

// counters is a machine whose command names a counter, and adds one to it.
type counters struct{}

func (counters) Load(consensus.Reader, uint64) error { return nil }

func (counters) Apply(w consensus.Writer, _ uint64, key []byte) any {
	n := counter(w, key) + 1
	w.Set(key, binary.BigEndian.AppendUint64(nil, n))
	return n
}

func counter(r consensus.Reader, key []byte) uint64 {
	if value, ok := r.Get(key); ok {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

func specs(int) (groups []consensus.GroupSpec) {
	for id := everywhere; id <= groupCount; id++ {
		groups = append(groups, consensus.GroupSpec{ID: id, Everywhere: id == everywhere, Apart: id == everywhere || id == groupCount, New: func(*consensus.Group) consensus.Machine { return counters{} }})
	}
	return groups
}

func add(ctx context.Context, g *consensus.Group, key string) (uint64, error) {
	n, err := g.Propose(ctx, []byte(key))
	if err != nil {
		return 0, err
	}
	return n.(uint64), nil
}

func read(ctx context.Context, g *consensus.Group, key string) (uint64, error) {
	if _, err := g.Barrier(ctx); err != nil {
		return 0, err
	}
	view := g.View()
	defer view.Close()
	if view.Index() == 0 {
		return 0, branch.ErrUnavailable
	}
	return counter(view, []byte(key)), nil
}

const (
	readMethod consensus.LeaderMethod[string, uint64] = "test.read"
	addMethod  consensus.LeaderMethod[string, uint64] = "test.add"
	// An election makes a call run again. Each run of this one adds to a new counter, and returns its name.
	addNewMethod consensus.LeaderMethod[string, string] = "test.add-new"
)

// start runs a cluster whose logs are cut all the time, so that snapshots are common.
func start(t testing.TB, nodes int) *consensustest.Cluster {
	return consensustest.Start(t, consensustest.Options{
		Nodes: nodes, Groups: specs,
		Configure: func(_ int, config *consensus.Config) { config.LogBytes, config.DeadAfter = 64<<10, 3*time.Second },
		Started:   serve,
	})
}

func serve(_ int, h *consensus.Host) {
	readMethod.Handle(h, func(ctx context.Context, g *consensus.Group, key *string) (*uint64, error) {
		n, err := read(ctx, g, *key)
		return &n, err
	})
	addMethod.Handle(h, func(ctx context.Context, g *consensus.Group, key *string) (*uint64, error) {
		n, err := add(ctx, g, *key)
		return &n, err
	})
	addNewMethod.Handle(h, func(ctx context.Context, g *consensus.Group, suffix *string) (*string, error) {
		key := rand.Text() + *suffix
		_, err := add(ctx, g, key)
		return &key, err
	})
}

func testContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

// addToAll adds to a counter in every group, and returns its new values.
func addToAll(t *testing.T, h *consensus.Host) map[consensus.GroupID]uint64 {
	t.Helper()
	values := map[consensus.GroupID]uint64{}
	for id := everywhere; id <= groupCount; id++ {
		n, err := addMethod.Call(testContext(t), h, id, new("k"))
		require.NoError(t, err)
		values[id] = *n
	}
	return values
}

func requireAll(t *testing.T, h *consensus.Host, values map[consensus.GroupID]uint64) {
	t.Helper()
	for id, want := range values {
		n, err := readMethod.Call(testContext(t), h, id, new("k"))
		require.NoError(t, err)
		require.Equal(t, want, *n, "group %d", id)
	}
	n, err := read(testContext(t), h.Group(everywhere), "k")
	require.NoError(t, err)
	require.Equal(t, values[everywhere], n)
}

func TestEveryNodeServes(t *testing.T) {
	for _, nodes := range []int{1, 2, 3, 7} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			t.Parallel()
			c := start(t, nodes)
			c.Settle()
			for i, h := range c.Hosts() {
				n, err := add(testContext(t), h.Group(everywhere), "own")
				require.NoError(t, err)
				require.EqualValues(t, i+1, n)
				requireAll(t, c.Host((i+1)%nodes), addToAll(t, h))
			}
			votes := 0
			for _, node := range c.Host(0).Nodes() {
				votes += len(node.Groups)
				require.LessOrEqual(t, len(node.Leads), 1+(groupCount+1)/nodes)
			}
			require.Equal(t, (groupCount+1)*min(nodes, 3), votes)
		})
	}
}

func TestPowerLossEverywhere(t *testing.T) {
	for nodes, back := range map[int]int{1: 1, 3: 2} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			t.Parallel()
			c := start(t, nodes)
			values := addToAll(t, c.Host(0))
			c.Crash([]int{0, 1, 2}[:nodes]...)
			for i := range back {
				c.Restart(i)
			}
			requireAll(t, c.Host(0), values)
		})
	}
}

func TestEmptyDiskRejoins(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	for i := range 3 {
		values := addToAll(t, c.Host(i))
		c.Wipe(i)
		requireAll(t, c.Restart(i), values)
		c.Settle()
	}
}
