package consensus_test

import (
	"context"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/consensus/consensustest"
)

// shelf is a machine whose command is a key of two bytes, and then its value. An empty one deletes the key and the next.
type shelf struct{}

func (shelf) Load(consensus.Reader, uint64) error { return nil }

func (shelf) Apply(w consensus.Writer, _ uint64, cmd []byte) any {
	if key, value := cmd[:2], cmd[2:]; len(value) > 0 {
		w.Set(key, value)
	} else {
		w.DeleteRange(key, []byte{key[0], key[1] + 2})
	}
	return nil
}

var shelfSpecs = []consensus.GroupSpec{{ID: shard, Bulky: 'y', New: func(*consensus.Group) consensus.Machine { return shelf{} }}}

func startShelf(t *testing.T, nodes int) *consensustest.Cluster {
	t.Parallel()
	c := consensustest.Start(t, consensustest.Options{
		Nodes: nodes, Groups: func(int) []consensus.GroupSpec { return shelfSpecs },
		Configure: func(_ int, config *consensus.Config) { config.LogBytes = 64 << 10 },
	})
	c.Settle()
	return c
}

func digests(r consensus.Reader) map[string]uint32 {
	all := map[string]uint32{}
	c := r.Cursor(nil, nil)
	defer c.Close()
	for ok := c.First(); ok; ok = c.Next() {
		got, _ := r.Get(c.Key())
		all[string(c.Key())] = crc32.ChecksumIEEE(c.Value()) + crc32.ChecksumIEEE(got)
	}
	return all
}

func shelve(t *testing.T, c *consensustest.Cluster, model consensus.Writer, cmd []byte) {
	shelf{}.Apply(model, 0, cmd)
	c.Await("a command, which may be repeated", func() bool {
		_, err := c.Host(c.Leader(shard)).Group(shard).Propose(testContext(t), cmd)
		return err == nil
	})
}

func requireShelved(t *testing.T, c *consensustest.Cluster, node int, model consensus.Reader) {
	t.Helper()
	c.Await("a copy", func() bool { return c.Host(node).Group(shard) != nil })
	g := c.Host(node).Group(shard)
	_, err := g.Barrier(testContext(t))
	require.NoError(t, err)
	view := g.View()
	defer view.Close()
	require.Equal(t, digests(model), digests(view))
}

// Sweeps and cuts of the log run all the while. An old View, and each copy after a loss of power or a snapshot, must have every value.
func TestBulkyValuesOutlastSweepsAndLostPower(t *testing.T) {
	c, model, source := startShelf(t, 3), consensus.NewMemory(), rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for round := range 4 {
		ctx, stop := context.WithCancel(t.Context())
		var sweeps sync.WaitGroup
		for _, h := range c.Hosts() {
			sweeps.Go(func() {
				for ctx.Err() == nil {
					consensus.Sweep(ctx, h)
				}
			})
		}
		for range 12 {
			requireShelved(t, c, c.Leader(shard), model)
			held, was := c.Host(c.Leader(shard)).Group(shard).View(), digests(model)
			for range 10 {
				cmd := make([]byte, 2+random.IntN(1<<(8+random.IntN(9)))*min(random.IntN(6), 1))
				_, _ = source.Read(cmd)
				cmd[0], cmd[1] = "yyyz"[random.IntN(4)], cmd[1]%12
				if random.IntN(4) == 0 {
					copy(cmd[2:], consensus.FormMark+"\x02")
				}
				shelve(t, c, model, cmd)
			}
			require.Equal(t, was, digests(held))
			held.Close()
		}
		stop()
		sweeps.Wait()
		c.Crash(0, 1, 2)
		for node := range 3 {
			c.Restart(node)
		}
		if round == 1 {
			c.Settle()
			c.Wipe(2)
			c.Restart(2)
		}
		for node := range 3 {
			requireShelved(t, c, node, model)
		}
	}
}

func TestBulkyValuesAreWrittenOnceAndTheirRoomComesBack(t *testing.T) {
	const values, size = 200, 32 << 10
	c, model, source := startShelf(t, 1), consensus.NewMemory(), rand.NewChaCha8([32]byte{})
	h := c.Host(0)
	for i := range byte(values) {
		cmd := make([]byte, 2+size)
		_, _ = source.Read(cmd)
		cmd[0], cmd[1] = 'y', i
		shelve(t, c, model, cmd)
	}
	consensus.Sweep(t.Context(), h)
	require.InEpsilon(t, values*size, consensus.BulkBytes(h), 0.05)
	require.Less(t, consensus.StateBytes(h), uint64(size))

	sweepTo := func(most int64) {
		c.Await("the room to come back", func() bool {
			shelve(t, c, model, append([]byte("z0"), make([]byte, 400)...)) // so that the log is cut
			consensus.Sweep(t.Context(), h)
			return consensus.BulkBytes(h) <= most
		})
		requireShelved(t, c, 0, model)
	}
	for i := byte(2); i < values; i += 2 {
		shelve(t, c, model, []byte{'y', i})
	}
	sweepTo(8 * size) // two survivors keep only their own blocks

	c.Stop(0)
	disk := c.CopyDisk(0)
	names, err := disk.List("/node/log")
	require.NoError(t, err)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".journal") }) {
		require.NoError(t, disk.Remove("/node/log/"+name))
	}
	_, err = consensus.Start(t.Context(), consensus.Config{Name: consensustest.Name(0), Dir: "/node", FS: disk, Groups: shelfSpecs})
	require.ErrorContains(t, err, ".journal is damaged")

	h = c.Restart(0)
	require.Equal(t, []string{"y\x00", "y\x01", "z0"}, slices.Sorted(maps.Keys(digests(model))))
	requireShelved(t, c, 0, model)
}
