// Package consensus runs many Raft groups on one node. A group's state is a
// key-value space, so durability, snapshots, placement and recovery from a lost
// disk are written once, here, and a Machine only gives meaning to commands.
package consensus

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/tinedb/tine/internal/base/beat"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
)

// Config describes a node. The same one founds a cluster, restarts the node, and
// brings it back after the loss of its disk.
type Config struct {
	Name NodeName
	Dir  string
	Addr string // at which the other nodes reach Server
	// Peers are the founding members, who must all be up for the founding. A node
	// that is not among them joins through them. None means this node alone.
	Peers    map[NodeName]string
	Server   *rpc.Server
	Security rpc.Security
	Groups   []GroupSpec
	Info     []byte  // published to all nodes
	Fitness  Fitness // until SetFitness
	// Restore, if set, is called at a start on an empty disk. A cluster that is
	// then founded begins with that state.
	Restore func() (Backup, error)
	// Founded, if set, is called at a start on an empty disk with no other Peers and nothing to restore.
	// If it knows of a cluster, the node founds none, and waits to be greeted.
	Founded func() bool
	// CheckDisk, if set, asks a witness outside the cluster about a disk that has peers, before the node first votes.
	// It returns the floors of those groups, branch.ErrInvalid if the disk has gone back in time, and another error if it cannot tell.
	CheckDisk func(context.Context, Disk, []GroupID) (Floors, error)

	CacheBytes int64         // for the state's blocks and write buffers; default 256 MiB
	LogBytes   int64         // by which the logs grow between cuts; default 48 MiB
	DeadAfter  time.Duration // of silence, before a node's copies are rebuilt elsewhere; default 1 minute

	// For fault tests: FS and Dial replace the disk and the network, and the
	// node's time stands still while Frozen is set.
	FS     vfs.FS
	Dial   func(ctx context.Context, network, addr string) (net.Conn, error)
	Frozen *atomic.Bool
}

// Host is one node's part in all groups.
type Host struct {
	config Config
	specs  map[GroupID]GroupSpec
	logger *slog.Logger
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup
	closed sync.Once
	ticks  atomic.Int64

	service service

	log    *logStore
	state  *stateStore
	logged atomic.Int64 // bytes, since the logs were last cut

	identity    atomic.Pointer[identity]
	nextID      nodeID // to rejoin under, once the disk is known to be outdated
	cleared     bool   // the outside witness need not be asked, and may know of writes since this start
	behind      bool   // the outside witness has objected, which its later silence does not undo
	stray       bool   // see Config.Founded
	boot        uint64
	startWrites uint64
	witness     witness
	outside     atomic.Pointer[Witness]
	floors      atomic.Pointer[Floors]
	putBack     atomic.Bool // see belowFloor
	admitted    atomic.Bool
	stopping    atomic.Bool
	cramped     atomic.Bool
	fitness     atomic.Pointer[Fitness]
	backup      Backup
	obstacle    atomic.Pointer[error]
	complaints  sync.Map

	copying      sync.Mutex // held while copies come, go, start or stop
	held         atomic.Pointer[map[GroupID]*Group]
	invitations  chan invitation
	snapshotsOut *semaphore.Weighted

	due       mailbox[*replica] // for a turn
	beat      *beat.Gate
	favourite atomic.Uint64 // the node that a thrifty group chose last

	peers     *peers
	nodes     atomic.Pointer[registry]
	routes    map[GroupID]*atomic.Pointer[route]
	handlers  sync.Map // LeaderMethod → its direct form
	news      signal   // worth a beacon now
	overgrown signal   // the logs are due to be cut
	changed   signal   // worth a look by the steward
}

// Start opens the node's stores and returns without waiting for other nodes.
// The Everywhere groups exist at once. The host runs until Close.
func Start(ctx context.Context, config Config) (*Host, error) {
	h, err := newHost(ctx, config)
	if err != nil {
		return nil, err
	}
	h.fitness.Store(&config.Fitness)
	if err := h.open(); err != nil {
		h.Close()
		return nil, err
	}
	raftNotice.HandleRuns(config.Server, h.peers.receive, h.stir)
	questionNotice.Handle(config.Server, h.polled((*Group).answer))
	answerNotice.Handle(config.Server, h.polled((*Group).hear))
	beaconNotice.Handle(config.Server, h.receiveBeacon)
	snapshotMethod.Handle(config.Server, h.receiveSnapshot)
	helloMethod.Handle(config.Server, h.greet)
	freezeMethod.Handle(h, func(ctx context.Context, g *Group, req *freezeRequest) (*struct{}, error) {
		return g.stepFreeze(ctx, req)
	})
	pageMethod.Handle(h, func(ctx context.Context, g *Group, req *pageRequest) (*Page, error) { return g.page(ctx, req) })
	joinMethod.Handle(config.Server, h.letIn)
	for _, task := range []func(){h.clock, h.membership, h.steward, h.acceptInvitations, h.compact, h.watchRoom, h.sweepBulk, h.endCalls} {
		h.tasks.Go(task)
	}
	return h, nil
}

func newHost(ctx context.Context, config Config) (*Host, error) {
	if config.Name == "" || config.Dir == "" {
		return nil, branch.ErrInvalid.Withf("a node needs a name and a directory")
	}
	if len(config.Peers) == 0 {
		config.Peers = map[NodeName]string{config.Name: config.Addr}
	}
	config.CacheBytes = cmp.Or(config.CacheBytes, 256<<20)
	config.LogBytes = cmp.Or(config.LogBytes, scaled(48<<20))
	config.DeadAfter = cmp.Or(config.DeadAfter, time.Minute)
	config.FS = cmp.Or(config.FS, vfs.Default)

	h := &Host{
		config: config, logger: slog.With("node", config.Name), boot: rand.Uint64(),
		invitations: make(chan invitation, 64), snapshotsOut: semaphore.NewWeighted(maxSnapshotsOut),
		routes: map[GroupID]*atomic.Pointer[route]{}, news: newSignal(), changed: newSignal(), overgrown: newSignal(),
	}
	h.specs = map[GroupID]GroupSpec{registryGroup: {Everywhere: true, New: func(*Group) Machine { return registryMachine{h} }}}
	for _, spec := range config.Groups {
		if _, taken := h.specs[spec.ID]; taken {
			return nil, branch.ErrInvalid.Withf("group id %d is taken", spec.ID)
		}
		h.specs[spec.ID] = spec
	}
	h.ctx, h.cancel = context.WithCancel(context.WithoutCancel(ctx))
	for id := range h.specs {
		h.routes[id] = new(atomic.Pointer[route])
		h.routes[id].Store(h.newRoute(0, 0))
	}
	h.peers = newPeers(h)
	// Contents are stored on the beat, and their commits are ready half a period later.
	h.beat = beat.NewGate(beat.Period/2, h.releaseProposals)
	h.held.Store(&map[GroupID]*Group{})
	h.nodes.Store(new(registry))
	return h, nil
}

func (h *Host) stateDir() string { return h.config.FS.PathJoin(h.config.Dir, "state") }

func (h *Host) stagingDir() string { return h.config.FS.PathJoin(h.config.Dir, "incoming") }

func (h *Host) open() error {
	if err := h.openStores(); err != nil {
		return fmt.Errorf("open %s: %w", h.config.Dir, err)
	}
	h.startWrites = h.log.writes.Load()
	h.witness.load(h.log)
	if err := h.loadIdentity(); err != nil {
		return err
	}
	// These three go by the specs, so they come after the check that the disk has those groups.
	if err := h.state.emptyAnnex(h.config.FS, h.stateDir()); err != nil {
		return err
	}
	if err := h.state.divide(h.stateDir()); err != nil {
		return err
	}
	if err := h.state.checkPlaces(); err != nil {
		return err
	}
	h.state.bulk.warm()
	h.cleared = h.identity.Load().Founding == nil
	if h.identity.Load().Founding == nil && h.config.Restore != nil {
		var err error
		h.backup, err = h.config.Restore()
		if err != nil {
			return err
		}
	}
	for id, spec := range h.specs {
		if spec.Everywhere || h.copyRecord(id).present() {
			g, err := openGroup(h, spec)
			if err != nil {
				return err
			}
			h.setGroup(id, g)
		}
	}
	if h.identity.Load().Founding == nil && len(h.acquaintances()) == 0 {
		h.stray = h.config.Restore == nil && h.config.Founded != nil && h.config.Founded()
		if !h.stray {
			return h.findCluster(nil, nil)
		}
	}
	return nil
}

func (h *Host) openStores() (err error) {
	fs := h.config.FS
	bulk := newBulk(fs, fs.PathJoin(h.config.Dir, "log"), h.specs)
	h.log, err = openLog(bulk, h.stir)
	if err != nil {
		return err
	}
	h.state, err = openState(fs, h.stateDir(), h.config.CacheBytes, bulk, h.specs)
	if err != nil {
		return err
	}
	if err := fs.RemoveAll(h.stagingDir()); err != nil {
		return err
	}
	return fs.MkdirAll(h.stagingDir(), 0o700)
}

// Name returns this node's name.
func (h *Host) Name() NodeName { return h.config.Name }

// Life changes whenever the node turns out to have lost writes, or its whole
// disk. It can be relied on after a Barrier.
func (h *Host) Life() uint64 { return uint64(h.identity.Load().ID) }

// Cluster is the random number that the cluster got when it was founded or restored.
func (h *Host) Cluster() uint64 { return h.identity.Load().cluster() }

// RestoredFrom returns the id of the backup that the cluster was founded from, if any.
func (h *Host) RestoredFrom() string {
	if first := h.identity.Load().Founding; first != nil {
		return first.Backup
	}
	return ""
}

// Server returns the server on which the other nodes call this one.
func (h *Host) Server() *rpc.Server { return h.config.Server }

// Standing returns nil if the node takes part in the cluster, and otherwise why not.
func (h *Host) Standing() error {
	if h.registry().Retired[h.identity.Load().ID] == verdictRemoved {
		return ErrRemoved
	}
	if h.admitted.Load() {
		return nil
	}
	if cause := h.obstacle.Load(); cause != nil && *cause != nil {
		return *cause
	}
	return branch.ErrUnavailable.Withf("the node is starting")
}

// Close stops the groups, waits for open Views, and closes the stores. Stop
// whatever answers clients first. Close leaves the rpc server alone.
func (h *Host) Close() {
	h.closed.Do(func() {
		h.cancel()
		h.beat.Close()
		h.peers.close()
		h.tasks.Wait()
		h.withdraw()
		for _, g := range h.groups() {
			close(g.done)
		}
		if h.state != nil {
			h.state.close()
		}
		if h.log != nil {
			h.witness.save(h.log)
			h.log.close()
		}
	})
}

func (h *Host) now() int64 { return h.ticks.Load() }

func (h *Host) clock() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-h.ctx.Done():
			return
		case <-h.news:
			h.sendBeacons(true)
		case <-ticker.C:
			if h.config.Frozen != nil && h.config.Frozen.Load() {
				continue
			}
			h.log.tick()
			h.state.outdate(nil)
			if h.logged.Load() >= h.config.LogBytes {
				h.overgrown.raise()
			}
			if h.ticks.Add(1)%beaconTicks == 0 {
				h.sendBeacons(false)
				h.witness.save(h.log)
			}
			h.stirAll(func(*Group) bool { return true })
			h.noteService()
		}
	}
}
