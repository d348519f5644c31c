// Package consensustest runs a cluster of real hosts in one process, on loopback
// sockets and on disks in memory that can lose their unsynced writes.
package consensustest

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/consensus"
)

// patience bounds every wait. It is long because nothing here measures speed.
const patience = time.Minute

// Options describes a cluster.
type Options struct {
	Nodes int
	// Groups is called each time that a node starts.
	Groups func(node int) []consensus.GroupSpec
	// Configure, if set, adjusts a node's Config before each start.
	Configure func(node int, config *consensus.Config)
	// Started, if set, is called after each start, to register handlers.
	Started func(node int, host *consensus.Host)
}

// Cluster is a set of nodes, numbered from 0, that stops with its test. Host, Server
// and Crashed may be called at any time; the rest only from the test's goroutine.
type Cluster struct {
	t       testing.TB
	options Options
	peers   map[consensus.NodeName]string
	network *network

	crashed sync.Map // of hosts

	mu    sync.Mutex
	nodes []*node
}

type node struct {
	port   *port
	disk   *vfs.MemFS
	server *rpc.Server
	host   *consensus.Host
	frozen atomic.Bool
}

// Start founds a cluster, and returns once every group has a leader.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := &Cluster{t: t, options: options, peers: map[consensus.NodeName]string{}, network: newNetwork()}
	t.Cleanup(func() {
		for i, n := range c.nodes {
			c.Stop(i)
			n.port.close()
		}
	})
	for range options.Nodes {
		i := c.allocate()
		c.peers[Name(i)] = c.nodes[i].port.Addr().String()
	}
	for i := range options.Nodes {
		c.Restart(i)
	}
	c.Await("every node to know every leader", func() bool {
		for _, h := range c.Hosts() {
			leaders := 0
			for _, n := range h.Nodes() {
				leaders += len(n.Leads)
			}
			if leaders == 0 || leaders < len(h.GroupIDs()) {
				return false
			}
		}
		return true
	})
	return c
}

// Name returns the name of node i.
func Name(i int) consensus.NodeName { return consensus.NodeName(fmt.Sprintf("node%d", i)) }

func (c *Cluster) allocate() int {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.nodes = append(c.nodes, &node{port: newPort(listener), disk: vfs.NewCrashableMem()})
	return len(c.nodes) - 1
}

// Add starts a node that is not among the founders, and returns its number.
func (c *Cluster) Add() int {
	i := c.allocate()
	c.Restart(i)
	return i
}

// Host returns node i's host, or nil while it is stopped.
func (c *Cluster) Host(i int) *consensus.Host {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nodes[i].host
}

// Server returns node i's rpc server.
func (c *Cluster) Server(i int) *rpc.Server {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nodes[i].server
}

// Hosts returns the running hosts.
func (c *Cluster) Hosts() (hosts []*consensus.Host) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range c.nodes {
		if n.host != nil {
			hosts = append(hosts, n.host)
		}
	}
	return hosts
}

// Await waits for a condition, and fails the test if it does not come.
func (c *Cluster) Await(what string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(patience); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			for _, h := range c.Hosts() {
				c.t.Logf("%s: standing %v, sees %+v", h.Name(), h.Standing(), h.Nodes())
			}
			c.t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// Settle waits until every running node finds every group where it should be.
func (c *Cluster) Settle() {
	c.t.Helper()
	c.Await("the groups to settle", func() bool {
		for _, h := range c.Hosts() {
			if !h.Settled() {
				return false
			}
		}
		return true
	})
}

// Leader waits for a group to have a leader, and returns the one of the latest term.
func (c *Cluster) Leader(id consensus.GroupID) (leader int) {
	c.t.Helper()
	c.Await("a leader", func() bool {
		var latest uint64
		for i, n := range c.nodes {
			if n.host == nil {
				continue
			}
			if g := n.host.Group(id); g != nil {
				if term, ok := g.Leading(); ok && term > latest {
					leader, latest = i, term
				}
			}
		}
		return latest > 0
	})
	return leader
}

// Stop shuts node i down cleanly, if it is running.
func (c *Cluster) Stop(i int) {
	c.mu.Lock()
	n := c.nodes[i]
	host := n.host
	n.host = nil
	c.mu.Unlock()
	if host != nil {
		n.server.Close()
		host.Close()
	}
}

// Crash cuts the power of some nodes: their disks keep only what was synced.
func (c *Cluster) Crash(nodes ...int) {
	for _, i := range nodes {
		c.crashed.Store(c.Host(i), nil)
		c.network.unplug(c.addr(i), true)
	}
	disks := make([]*vfs.MemFS, len(nodes))
	for k, i := range nodes {
		disks[k] = c.CopyDisk(i)
	}
	for k, i := range nodes {
		c.Stop(i)
		c.nodes[i].disk = disks[k]
		c.network.unplug(c.addr(i), false)
	}
}

// Crashed reports whether a host has lost power. It runs on for a moment, and syncs to a disk that is thrown
// away. So what it has answered to a caller in this process counts only if this is still false afterwards.
func (c *Cluster) Crashed(h *consensus.Host) bool {
	_, crashed := c.crashed.Load(h)
	return crashed
}

// CopyDisk returns what node i has synced so far.
func (c *Cluster) CopyDisk(i int) *vfs.MemFS { return c.nodes[i].disk.CrashClone(vfs.CrashCloneCfg{}) }

// SwapDisk stops node i, and gives it another disk for its next start.
func (c *Cluster) SwapDisk(i int, disk *vfs.MemFS) {
	c.Stop(i)
	c.nodes[i].disk = disk
}

// Wipe stops node i and empties its disk.
func (c *Cluster) Wipe(i int) { c.SwapDisk(i, vfs.NewCrashableMem()) }

// SetFreeBytes sets how much room node i's disk says that it has.
func (c *Cluster) SetFreeBytes(i int, n uint64) {
	c.nodes[i].disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: n})
}

// Restart starts node i, having stopped it if it was running.
func (c *Cluster) Restart(i int) *consensus.Host {
	c.t.Helper()
	c.Stop(i)
	n := c.nodes[i]
	config := consensus.Config{
		Name: Name(i), Dir: "/node", Addr: c.addr(i), Peers: c.peers, Groups: c.options.Groups(i),
		Security: rpc.Security{Token: "test"}, CacheBytes: 96 << 20, FS: n.disk, Dial: c.network.dialer(c.addr(i)), Frozen: &n.frozen,
	}
	if c.options.Configure != nil {
		c.options.Configure(i, &config)
	}
	config.Server = rpc.NewServer(config.Security)
	host, err := consensus.Start(context.Background(), config)
	require.NoError(c.t, err)
	c.mu.Lock()
	n.server = config.Server
	c.mu.Unlock()
	if c.options.Started != nil {
		c.options.Started(i, host)
	}
	listener := n.port.open()
	go func() { _ = config.Server.Serve(listener) }()
	c.mu.Lock()
	defer c.mu.Unlock()
	n.host = host
	return host
}

func (c *Cluster) addr(i int) string { return c.nodes[i].port.Addr().String() }

// Partition silently cuts the given nodes off from all the others.
func (c *Cluster) Partition(side ...int) {
	for _, i := range side {
		for j := range c.nodes {
			if !slices.Contains(side, j) {
				c.Block(i, j)
				c.Block(j, i)
			}
		}
	}
}

// Block loses all that node from says to node to, bar its answers to calls.
func (c *Cluster) Block(from, to int) { c.network.block(c.addr(from), c.addr(to)) }

// Garble turns some bytes into zeros in all that nodes say to each other, bar their answers to calls.
func (c *Cluster) Garble(text []byte) { c.network.garbled.Store(&text) }

// Pause cuts node i off and stops its time. Calls to it then find what a process
// finds as it wakes from a long pause: it still believes all that it did before.
func (c *Cluster) Pause(i int) {
	c.nodes[i].frozen.Store(true)
	c.Partition(i)
}

// Heal ends all partitions, pauses and garbling.
func (c *Cluster) Heal() {
	c.network.heal()
	for _, n := range c.nodes {
		n.frozen.Store(false)
	}
}
