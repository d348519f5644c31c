package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/blob/drivers"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/door/overload"
	sqldoor "github.com/tinedb/tine/internal/door/sql"
	"github.com/tinedb/tine/internal/files/owner"
	"github.com/tinedb/tine/internal/files/tree"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/manifest"
	"github.com/tinedb/tine/internal/objects/bucket"
	"github.com/tinedb/tine/internal/ops/attach"
	"github.com/tinedb/tine/internal/ops/backup"
	"github.com/tinedb/tine/internal/protocol/fork"
	"github.com/tinedb/tine/internal/protocol/merge"
	"github.com/tinedb/tine/internal/protocol/move"
	"github.com/tinedb/tine/internal/protocol/reclaim"
	"github.com/tinedb/tine/internal/rows/hosts/router"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// node holds the parts of one running process. It implements api.Service and api.Operator.
type node struct {
	config     Config
	advertised Addresses
	sockets    sockets
	tls        *tls.Config             // nil without TLS
	open       atomic.Bool             // its doors are
	adrift     atomic.Bool             // see watchQuorum
	leaving    atomic.Bool             // see leave
	alone      atomic.Bool             // see hearsNobody
	fail       context.CancelCauseFunc // stops the node
	closers    []func()                // run in reverse

	peers    *rpc.Server
	host     *consensus.Host
	manifest *manifest.Manifest
	index    *index.Index

	rows    *rowstore.Store // main's server
	router  *router.Router
	blobs   map[index.Space]*blob.Store
	tree    *tree.Tree
	bucket  *bucket.Bucket
	plain   *attach.Stores
	drivers backup.Stores

	cutter    *fork.Cutter
	merger    *merge.Merger
	mover     *move.Mover
	reclaimer *reclaim.Reclaimer

	sql   *sqldoor.Door
	books books
	valve overload.Valve
}

// What a stopping node gives its groups to find other leaders, and each HTTP door to finish its requests.
const stepDownGrace, requestGrace = 500 * time.Millisecond, 1500 * time.Millisecond

// Run serves until ctx ends, or a part of the node fails for good.
func Run(ctx context.Context, config Config) error {
	return RunWhile(ctx, config, func(ctx context.Context, _ api.Service) error {
		<-ctx.Done()
		return nil
	})
}

// RunWhile is Run that also ends when task does, and then returns its error.
func RunWhile(ctx context.Context, config Config, task func(context.Context, api.Service) error) error {
	config, err := config.complete()
	if err != nil {
		return err
	}
	logger, err := config.logger()
	if err != nil {
		return err
	}
	slog.SetDefault(logger)
	debug.SetMemoryLimit(heapLimit(config.MemoryBytes))
	running, fail := context.WithCancelCause(context.WithoutCancel(ctx))
	n := &node{config: config, fail: fail}
	defer context.AfterFunc(ctx, func() {
		n.leave(running)
		fail(context.Cause(ctx))
	})()
	if err := n.start(running); err != nil {
		fail(err)
	} else {
		fail(task(running, n))
	}
	if n.open.Swap(false) {
		n.beatLast()
		leaving, cancel := context.WithTimeout(context.Background(), stepDownGrace)
		n.host.StepDown(leaving)
		cancel()
	}
	for i := len(n.closers) - 1; i >= 0; i-- {
		n.closers[i]()
	}
	if err := context.Cause(running); ctx.Err() == nil && err != context.Canceled {
		return err
	}
	return nil
}

func (n *node) onStop(fn func()) { n.closers = append(n.closers, fn) }

func (n *node) start(ctx context.Context) error {
	if err := n.listen(); err != nil {
		return err
	}
	if err := n.joinCluster(ctx); err != nil {
		return err
	}
	stopControl := n.serveControl()
	defer n.onStop(stopControl) // last, so that it is the first to stop
	if err := n.openStores(ctx); err != nil {
		return err
	}
	n.startProtocols(ctx)
	n.awaitRestoredHosts(ctx)
	for n.host.Size() == 0 { // on an empty disk, the manifest can arrive before the list of nodes, which every fork's doors come from
		if !retry.Sleep(ctx, 10*time.Millisecond) {
			return context.Cause(ctx)
		}
	}
	if err := n.openBooks(ctx); err != nil {
		return err
	}
	if err := n.openDoors(); err != nil {
		return err
	}
	n.host.SetFitness(consensus.Fitness{})
	n.open.Store(true)
	var watching sync.WaitGroup
	watching.Go(func() { n.watchFitness(ctx) })
	watching.Go(func() { n.watchLoad(ctx) })
	watching.Go(func() { n.watchQuorum(ctx) })
	watching.Go(func() { n.watchDrain(ctx) })
	n.onStop(watching.Wait)
	slog.Info("serving", "node", n.config.Name, "control", n.advertised.Control)
	return nil
}

func (n *node) joinCluster(ctx context.Context) (err error) {
	security := rpc.Security{Token: n.config.Token, TLS: n.tls}
	n.peers, n.manifest = rpc.NewServer(security), manifest.New()
	n.peers.MaxBytes = n.config.MemoryBytes / 16
	n.index = index.New(index.Config{Shards: n.config.Shards, NameBytes: nameLimit(n.config.MemoryBytes), YoungBytes: n.config.YoungBytes})
	founders := map[consensus.NodeName]string{}
	for name, address := range n.config.Peers {
		founders[consensus.NodeName(name)] = address
	}
	groups := append(n.index.Groups(), n.manifest.Group())
	n.host, err = consensus.Start(ctx, consensus.Config{
		Name: consensus.NodeName(n.config.Name), Dir: n.config.Dir, Addr: n.advertised.Peer, Peers: founders,
		Server: n.peers, Security: security, Info: codec.Marshal(n.advertised), Fitness: starting,
		Groups: groups, Restore: n.restorer(ctx, groups), Founded: func() bool { return n.attached(ctx) }, CheckDisk: n.diskChecker(),
		CacheBytes: n.config.MemoryBytes / 8,
	})
	if err != nil {
		return err
	}
	n.index.Start(n.host)
	n.onStop(func() {
		n.peers.Close()
		n.index.Close()
		n.host.Close()
	})
	n.answerPeers(ctx)
	n.serve("peer", func() error { return n.peers.Serve(n.sockets.peer) })
	return nil
}

func (n *node) openStores(ctx context.Context) error {
	secret, err := n.manifest.Found(ctx, n.config.Shards)
	if err != nil {
		return err
	}
	n.blobs = map[index.Space]*blob.Store{}
	opened := map[index.Space]blob.Driver{}
	var standins []*standinSet
	for space, url := range map[index.Space]string{index.Files: n.config.Files, index.Objects: n.config.Objects} {
		driver, err := drivers.Open(ctx, url)
		if err != nil {
			return err
		}
		store := blob.NewStore(driver)
		n.onStop(func() { _ = store.Close() })
		n.index.HoldYoung(space, store)
		n.blobs[space], opened[space] = store, driver
		if set, ok := driver.(*drivers.Replicas); ok {
			standins = append(standins, n.guardStandins(store, set, secret))
		}
	}
	n.sizeCaches(1)
	n.drivers = backup.Stores{branch.Files: opened[index.Files], branch.Objects: opened[index.Objects]}
	n.tree, n.bucket = tree.New(n.index, n.blobs[index.Files]), bucket.New(n.index, n.blobs[index.Objects])

	latest := func() (cut branch.RowCut) {
		n.manifest.Read(func(s *manifest.State) { cut = s.Latest })
		return cut
	}
	n.rows, err = rowstore.Open(ctx, rowstore.Config{
		URL: n.config.Database, Secret: secret, Latest: latest, Witness: n.index.Witness(branch.MainHost), Discards: n.manifest.Discards,
		Cluster: n.host.Cluster(), Superseded: n.giveWayToRestored, Horizon: n.horizon, Committed: n.manifest.Committed, Watches: n.mindsMain,
	})
	if err != nil {
		return fmt.Errorf("database: %w", err)
	}
	n.onStop(n.rows.Close)
	n.plain = attach.New(n.index, n.blobs)
	n.shareBeats()
	detached, err := n.plain.Detached(ctx)
	for err != nil && ctx.Err() == nil { // main's shard may have no quorum yet
		detached, err = n.plain.Detached(ctx)
	}
	if detached || err != nil {
		return err
	}
	if err := n.install(ctx); err != nil {
		return err
	}
	return n.claimStandins(ctx, standins) // only now, since a cluster that the database refuses must leave no mark
}

func (n *node) startProtocols(ctx context.Context) {
	n.router = router.New(n.host, n.manifest, n.rows, func(host branch.HostID) rowstore.Witness { return n.index.Witness(host) })
	n.onStop(n.router.Close)
	n.cutter = fork.NewCutter(n.host, n.manifest, n.index, n.router)
	n.cutter.Real = n.config.realLimits()
	n.merger = merge.New(merge.Config{
		Node: consensus.NodeName(n.config.Name), Host: n.host, Server: n.peers,
		Manifest: n.manifest, Cutter: n.cutter, Index: n.index, Rows: n.router,
		Spaces:     []merge.Space{merge.Files(n.tree), merge.Objects(n.bucket)},
		TakesCalls: func() bool { return n.obstacle() == nil && !n.adrift.Load() },
	})
	n.mover = move.New(move.Config{
		Host: n.host, Server: n.peers, Manifest: n.manifest, Index: n.index, Cutter: n.cutter, Merger: n.merger, Rows: n.router, CheckUploads: n.checkUploads,
	})
	n.reclaimer = &reclaim.Reclaimer{Manifest: n.manifest, Index: n.index, Rows: n.router, Blobs: n.blobs, Vacuums: n.config.SQLLimits.vacuums(), Around: n.merger.Around}

	var duties sync.WaitGroup
	ctx, endDuties := context.WithCancel(ctx)
	duties.Go(func() { n.keepPlain(ctx, endDuties) })
	duties.Go(func() { (&owner.Roll{Index: n.index, Manifest: n.manifest}).Run(ctx) })
	for _, duty := range []func(context.Context){n.manifest.KeepTime, n.merger.Recover, n.mover.Recover, n.mover.Share, n.reclaimer.Run, n.router.Usher, n.trimViews, n.keepRoom, n.rows.Reserve} {
		duties.Go(func() { duty(ctx) })
	}
	n.onStop(duties.Wait)
}

// trimViews keeps the views of discarded branches from filling the cache.
func (n *node) trimViews(ctx context.Context) {
	for retry.Sleep(ctx, 5*time.Second) {
		n.index.Trim(func(id branch.ID) (live bool) {
			n.manifest.Read(func(s *manifest.State) { b := s.Branch(id); live = b.ID == id && b.Phase == manifest.Live })
			return live
		})
	}
}
