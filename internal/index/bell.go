package index

import (
	"context"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/index/shard"
)

// bells lets a process wait for a key that a branch writes itself. Thousands may wait in one shard, so
// commits wake nobody: a writer rings the branch's bell on the leader. A ring that is lost only costs time.
type bells struct {
	mu      sync.Mutex
	waiting map[branch.ID]*bell

	attended sync.Map // of branch.ID; see Attendance
}

type bell struct {
	rung      chan struct{}
	listeners int
}

// listen returns a channel that the branch's next ring closes.
func (b *bells) listen(id branch.ID) (rung <-chan struct{}, leave func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiting == nil {
		b.waiting = map[branch.ID]*bell{}
	}
	if b.waiting[id] == nil {
		b.waiting[id] = &bell{rung: make(chan struct{})}
	}
	at := b.waiting[id]
	at.listeners++
	return at.rung, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		at.listeners--
		if at.listeners == 0 && b.waiting[id] == at {
			delete(b.waiting, id)
		}
	}
}

var ringBell = onLeader("ring", func(r *replica, _ context.Context, id *branch.ID) (*struct{}, error) {
	b := &r.index.bells
	b.mu.Lock()
	defer b.mu.Unlock()
	if at := b.waiting[*id]; at != nil {
		close(at.rung)
		delete(b.waiting, *id)
	}
	return &struct{}{}, nil
})

// Ring wakes the branch's callers of Await.
func (x *Index) Ring(ctx context.Context, view *branch.View) {
	_, _ = ringBell.call(ctx, x, view.Shard, &view.Branch)
}

type awaitRequest struct {
	Branch branch.ID
	Key    string
	After  branch.Version
	For    time.Duration

	Attends bool
}

var awaitKey = onLeader("await-key", func(r *replica, ctx context.Context, req *awaitRequest) (*struct{}, error) {
	rung, leave := r.index.bells.listen(req.Branch)
	defer leave()
	if req.Attends {
		r.index.bells.attended.Store(req.Branch, nil)
	}
	now := r.applied()
	v, _ := now.Own(req.Branch, req.Key, shard.Latest)
	now.Close()
	if v.From <= req.After {
		select {
		case <-rung:
		case <-time.After(req.For):
		case <-ctx.Done():
		}
	}
	return &struct{}{}, nil
})

// Await returns once the branch has written a key after a version and rung, or after limit. It may return sooner.
func (x *Index) Await(ctx context.Context, view *branch.View, space Space, key string, after branch.Version, limit time.Duration) error {
	_, err := awaitKey.call(ctx, x, view.Shard, &awaitRequest{Branch: view.Branch, Key: keyOf(space, key), After: after, For: limit})
	return err
}

// HasOwn reports whether the branch itself had a key at a version that this node's copy of its shard has just given to a cut.
// With a version of zero it says what that copy has now, which may be out of date.
func (x *Index) HasOwn(view *branch.View, space Space, key string, at branch.Version) (bool, error) {
	r := x.replica(view.Shard)
	if r == nil {
		return false, consensus.ErrNotLeader
	}
	now := r.applied()
	defer now.Close()
	if at == 0 {
		at = shard.Latest
	} else if b := now.Branch(view.Branch); now.version() < at || now.Intact(view.Branch, &b, at) != nil {
		return false, branch.ErrBusy.Withf("the cut is no longer current; try again")
	}
	v, found := now.Own(view.Branch, keyOf(space, key), at)
	return found && !v.Deleted(), nil
}
