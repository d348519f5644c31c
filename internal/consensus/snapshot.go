package consensus

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
)

const (
	chunkTimeout    = 5 * time.Minute // the last one waits for the Machine to load
	maxSnapshotsOut = 2
	snapshotPause   = 200 * time.Millisecond
)

const snapshotMethod rpc.Method[snapshotChunk, struct{}] = "consensus.snapshot"

// snapshotChunk is a run of a group's keys, in order, as of one position.
type snapshotChunk struct {
	Sender   stamp
	Group    GroupID
	From, To replicaID
	Term     uint64
	Transfer uint64
	Number   int
	At       position
	Pairs    []pair
	Left     int // as in a run
	Last     bool
}

func (r *replica) sendSnapshot(m *pb.Message) {
	outcome := raft.SnapshotFinish
	if err := r.streamSnapshot(replicaID(m.GetTo()), m.GetTerm()); err != nil {
		r.host.logger.Info("could not send a snapshot", "group", r.group.ID(), "error", err)
		outcome = raft.SnapshotFailure
		retry.Sleep(r.host.ctx, snapshotPause)
	}
	r.chores.put(func() { r.raft.ReportSnapshot(m.GetTo(), outcome) })
}

func (r *replica) streamSnapshot(to replicaID, term uint64) error {
	h := r.host
	if err := h.snapshotsOut.Acquire(h.ctx, 1); err != nil {
		return err
	}
	defer h.snapshotsOut.Release(1)
	view := r.group.View()
	defer view.Close()
	chunk := snapshotChunk{Group: r.group.ID(), From: r.id, To: to, Term: term, Transfer: rand.Uint64(), At: view.at}
	return chunks(view, nil, 0, func(next run) error {
		if s := r.group.status.Load(); !s.leads() || s.Term != term {
			return ErrNotLeader
		}
		ctx, cancel := context.WithTimeout(h.ctx, chunkTimeout)
		defer cancel()
		chunk.Sender, chunk.Pairs, chunk.Left, chunk.Last = h.stamp(), next.pairs, next.left, next.last
		_, err := snapshotMethod.Call(ctx, h.peers.clientOf(to.node()), &chunk)
		chunk.Number++
		return err
	})
}

// stagedSnapshot is a table that, once ingested, replaces a group's keys and
// position in one durable step.
type stagedSnapshot struct {
	fs       vfs.FS
	bulk     *bulk
	path     string
	table    *sstable.Writer // nil once complete
	at       position
	transfer uint64
	next     int
	parts    joiner
}

func (h *Host) stageSnapshot(c *snapshotChunk) (*stagedSnapshot, error) {
	s := &stagedSnapshot{fs: h.config.FS, bulk: h.state.bulk, at: c.At, transfer: c.Transfer}
	s.path = s.fs.PathJoin(h.stagingDir(), fmt.Sprintf("%d-%x.sst", c.Group, c.Transfer))
	file, err := s.fs.Create(s.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: chunkBytes})
	s.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), h.state.options.MakeWriterOptions(0, h.state.of(c.Group).TableFormat()))
	start := diskKey(c.Group, tagPosition, nil)
	return s, errors.Join(s.table.DeleteRange(start, diskKey(c.Group, tagData+1, nil)), s.table.Set(start, codec.Marshal(c.At)))
}

func (s *stagedSnapshot) add(c *snapshotChunk) error {
	for _, p := range s.parts.whole(c.Pairs, c.Left) {
		if err := s.table.Set(diskKey(c.Group, tagData, p.Key), s.bulk.inline(c.Group, p.Key, p.Value)); err != nil {
			return err
		}
	}
	s.next++
	if !c.Last {
		return nil
	}
	table := s.table
	s.table = nil
	return table.Close()
}

func (s *stagedSnapshot) discard() {
	if s == nil {
		return
	}
	if s.table != nil {
		_ = s.table.Close()
	}
	_ = s.fs.Remove(s.path) // already gone if it was ingested
}

// incomingSnapshot is the one transfer that a replica receives at a time.
type incomingSnapshot struct {
	mu     sync.Mutex
	staged *stagedSnapshot
	closed bool
}

func (in *incomingSnapshot) close() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.staged.discard()
	in.staged, in.closed = nil, true
}

func (h *Host) receiveSnapshot(_ context.Context, c *snapshotChunk) (*struct{}, error) {
	r := h.replicaFor(c.Group, c.To)
	if r == nil || !h.trusts(c.Sender) {
		return nil, errStopped
	}
	in := &r.receiving
	in.mu.Lock()
	defer in.mu.Unlock()
	var err error
	switch {
	case in.closed:
		return nil, errStopped
	case c.Number == 0:
		in.staged.discard()
		in.staged, err = h.stageSnapshot(c)
	case in.staged == nil || in.staged.transfer != c.Transfer || in.staged.next != c.Number:
		return nil, branch.ErrBusy.Withf("another snapshot has taken this one's place")
	}
	if err == nil {
		err = in.staged.add(c)
	}
	if staged := in.staged; err == nil && c.Last && !r.do(func() { r.offer(c, staged) }) {
		return nil, errStopped
	}
	if err != nil || c.Last {
		in.staged.discard()
		in.staged = nil
	}
	return &struct{}{}, err
}

// offer lets Raft decide on a complete snapshot, and installs it if so.
func (r *replica) offer(c *snapshotChunk, staged *stagedSnapshot) {
	r.staged = staged
	r.step(&pb.Message{Type: pb.MsgSnap.Enum(), From: new(uint64(c.From)), To: new(uint64(c.To)), Term: &c.Term, Snapshot: c.At.snapshot()})
	r.drain()
	r.staged = nil
}

func (r *replica) install() {
	r.applying.Lock()
	defer r.applying.Unlock()
	fault.Point("consensus.snapshot-staged")
	r.restored, r.changes = r.staged.at.Index, r.staged.at.Members.Changes
	r.group.replace(r.staged.at, func() { check(r.host.state.of(r.group.ID()).Ingest(context.Background(), []string{r.staged.path})) })
	r.group.proposals.hurry(r.now + settleTicks)
	r.host.logger.Info("installed a snapshot", "group", r.group.ID(), "index", r.restored)
}
