package consensus

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
)

// FreezeFor is how long a freeze lasts unless it is renewed.
const FreezeFor = 5 * time.Second

const (
	freezeTicks = int64(FreezeFor / tickInterval)
	imageTicks  = 600 // for which a frozen state is kept after it was last asked for

	freezeMethod LeaderMethod[freezeRequest, struct{}] = "consensus.freeze"
	pageMethod   LeaderMethod[pageRequest, Page]       = "consensus.page"
)

// FreezeStep is one step of a backup.
type FreezeStep int

// The steps, in order. Each may be repeated.
const (
	// Freeze holds every group's proposals, and keeps an image of its state.
	Freeze FreezeStep = iota
	// Renew extends the freeze.
	Renew
	// Thaw ends it, and succeeds only if no group has taken a command since Freeze, but for those that its GroupSpec.Passes.
	Thaw
	// Forget ends it if need be, and drops the images.
	Forget
)

type freezeRequest struct {
	ID   string
	Step FreezeStep
}

type pageRequest struct {
	ID   string
	From []byte // empty, or how much of a value has been read, and then its key
}

// Page is a run of a group's keys, as of one index.
type Page struct {
	Group GroupID `cbor:"1,keyasint"`
	Index uint64  `cbor:"2,keyasint"`
	Term  uint64  `cbor:"3,keyasint"`
	Pairs []pair  `cbor:"4,keyasint"`
	Next  []byte  `cbor:"5,keyasint"`           // where the next page starts; nil on the last
	Left  int     `cbor:"6,keyasint,omitempty"` // as in a run
}

// Omit drops the records whose keys have a prefix.
func (p *Page) Omit(prefix []byte) {
	p.Pairs = slices.DeleteFunc(p.Pairs, func(record pair) bool { return bytes.HasPrefix(record.Key, prefix) })
}

// freeze lives in a leader's memory alone, so a change of leader ends it, and
// Thaw then says so. The loop owns it, bar the image.
type freeze struct {
	id     string
	term   uint64
	until  int64
	thawed bool
	used   int64

	mu    sync.Mutex
	image *View
}

var errThawed = branch.ErrNotFound.Withf("the cluster did not stand still for the whole backup, because a leader changed or a call was late; run it again")

func (r *replica) frozen() bool {
	f := r.freeze
	return f != nil && !f.thawed && r.now <= f.until && r.status.leads() && r.status.Term == f.term
}

// holding reports whether proposals have to wait.
func (r *replica) holding() bool { return r.frozen() || r.swamped && r.status.leads() }

// park keeps m if it is a proposal that has to wait. So must one that comes during a hand-over: Raft would drop it,
// and if the hand-over then failed, nothing would tell its sender.
func (r *replica) park(m *pb.Message) bool {
	if m.GetType() != pb.MsgProp || !r.holding() && r.raft.BasicStatus().LeadTransferee == 0 {
		return false
	}
	if size := entriesSize(m.GetEntries()); r.parkedBytes+size <= maxProposedBytes {
		r.parked, r.parkedBytes = append(r.parked, m), r.parkedBytes+size
	}
	return true
}

func (r *replica) dropFreeze() {
	if f := r.freeze; f != nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		if f.image != nil {
			f.image.Close()
		}
		f.image, r.freeze = nil, nil
	}
}

// StepFreeze takes one step of the freeze with that id, in every group.
func (h *Host) StepFreeze(ctx context.Context, id string, step FreezeStep) error {
	var calls errgroup.Group
	for _, group := range h.GroupIDs()[1:] {
		calls.Go(func() error {
			_, err := freezeMethod.Call(ctx, h, group, &freezeRequest{id, step})
			return err
		})
	}
	return calls.Wait()
}

func (g *Group) stepFreeze(ctx context.Context, req *freezeRequest) (*struct{}, error) {
	if g.spec.Passes == nil {
		fault.Point("consensus.freeze-strict")
	}
	if _, err := g.Barrier(ctx); err != nil { // a deposed leader could not tell
		return nil, err
	}
	var f *freeze
	var last uint64
	var err error
	if !g.inLoop(func(r *replica) { err = r.stepFreeze(req); f, last = r.freeze, g.log.last }) {
		return nil, ErrNotLeader
	}
	if err != nil || req.Step != Freeze {
		return nil, err
	}
	if err := g.reach(ctx, last); err != nil {
		return nil, err
	}
	// If the freeze has ended meanwhile, the image may be too late, and Thaw will fail.
	g.inLoop(func(r *replica) {
		if r.freeze == f && f.image == nil {
			f.mu.Lock()
			defer f.mu.Unlock()
			f.image = g.View()
		}
	})
	return nil, nil
}

func (r *replica) stepFreeze(req *freezeRequest) error {
	r.drain() // so that the log holds all that Raft has taken
	ours := r.freeze != nil && r.freeze.id == req.ID
	switch {
	case req.Step == Forget:
		if ours {
			r.dropFreeze()
		}
		return nil
	case req.Step == Freeze && !ours && r.frozen():
		return branch.ErrExists.Withf("another backup is running; wait for it to end")
	case req.Step == Freeze && !ours:
		r.dropFreeze()
		r.freeze = &freeze{id: req.ID, term: r.status.Term}
	case ours && r.freeze.thawed && req.Step == Thaw:
		return nil
	case !ours || !r.frozen():
		return errThawed
	}
	r.freeze.until, r.freeze.used, r.freeze.thawed = r.now+freezeTicks, r.now, req.Step == Thaw
	r.publish()
	return nil
}

// ReadFrozen returns a page of the image that a freeze kept of a group.
func (h *Host) ReadFrozen(ctx context.Context, id string, group GroupID, from []byte) (*Page, error) {
	return pageMethod.Call(ctx, h, group, &pageRequest{id, from})
}

var errPageFull = errors.New("the page is full")

func (g *Group) page(_ context.Context, req *pageRequest) (*Page, error) {
	var f *freeze
	if !g.inLoop(func(r *replica) {
		if r.freeze != nil && r.freeze.id == req.ID {
			f, r.freeze.used = r.freeze, r.now
		}
	}) || f == nil {
		return nil, errThawed
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.image == nil {
		return nil, errThawed
	}
	page := &Page{Group: g.ID(), Index: f.image.at.Index, Term: f.image.at.Term}
	skip, n := binary.Uvarint(req.From)
	if n < 0 || skip > math.MaxUint32 {
		return nil, branch.ErrInvalid.Withf("no page starts there")
	}
	err := chunks(f.image, req.From[n:], int(skip), func(first run) error {
		page.Pairs, page.Left = first.pairs, first.left
		switch {
		case first.left > 0:
			part := first.pairs[0]
			page.Next = append(binary.AppendUvarint(nil, skip+uint64(len(part.Value))), part.Key...)
		case !first.last:
			page.Next = slices.Concat(binary.AppendUvarint(nil, 0), first.pairs[len(first.pairs)-1].Key, []byte{0})
		}
		return errPageFull
	})
	if err != errPageFull {
		return nil, err
	}
	return page, nil
}

// Backup is the state that a new cluster starts with.
type Backup struct {
	ID string // all the founders must have the same
	// Pages passes every page of every group to fn.
	Pages func(fn func(*Page)) error
}

// passedGap is far more entries than can pass one group's freeze before the others are frozen too. The backup lacks
// those entries, but the others' images may name their indexes, so a restored group does not use them again.
const passedGap = 1 << 24

// restore loads the groups in start from the backup, and moves their positions to its own.
func (h *Host) restore(start map[GroupID]position) error {
	h.state.reset(h.GroupIDs()...)
	var parts joiner
	return h.backup.Pages(func(page *Page) {
		at, ok := start[page.Group]
		if !ok {
			return
		}
		at.Index, at.Term = page.Index, page.Term
		if h.specs[page.Group].Passes != nil {
			at.Index += passedGap
		}
		start[page.Group] = at
		h.state.write(page.Group, func(b *pebble.Batch) {
			for _, p := range parts.whole(page.Pairs, page.Left) {
				newWriter(b, page.Group).Set(p.Key, h.state.bulk.inline(page.Group, p.Key, p.Value))
			}
		})
	})
}
