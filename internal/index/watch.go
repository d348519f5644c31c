package index

import (
	"context"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/base/expiry"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/index/shard"
)

// watches lets a node answer reads without asking anyone. With each answer, a
// shard's leader may promise that for the next moment it will not change the
// branch without first revoking this node's watch.
//
// A watch is made before the request that names it is sent, and once removed is
// never used again. So a promise that arrives after its revocation is harmless.
type watches struct {
	mu       sync.Mutex
	byBranch map[branch.ID]*watch
	pruned   time.Time
}

type watch struct {
	id    uint64
	until time.Time
	at    branch.Version // of the shard, when the promise was made
	head  branch.Version
}

// watcher names a watch to the leader. The zero value asks for no promise.
type watcher struct {
	_    struct{} `cbor:",toarray"`
	Node consensus.NodeName
	ID   uint64
}

// promise says that a branch's head is Head, and for how long after the request
// was sent it will stay so unless the watch is revoked. For may be zero.
type promise struct {
	_    struct{} `cbor:",toarray"`
	At   branch.Version
	Head branch.Version
	For  time.Duration
}

func pending(deadline time.Time) bool { return expiry.Left(deadline) > 0 }

// current returns the branch's watch, if its promise holds at this instant.
func (ws *watches) current(id branch.ID) (watch, bool) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if w := ws.byBranch[id]; w != nil && pending(w.until) {
		return *w, true
	}
	return watch{}, false
}

// open returns the id of the branch's watch, and the way to note a promise made to it.
func (ws *watches) open(id branch.ID) (uint64, func(promise)) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	sent := time.Now()
	if sent.Sub(ws.pruned) > 4*promiseTerm {
		maps.DeleteFunc(ws.byBranch, func(_ branch.ID, w *watch) bool { return w.until.Before(ws.pruned) })
		ws.pruned = sent
	}
	w := ws.byBranch[id]
	if w == nil {
		w = &watch{id: 1 + rand.Uint64N(1<<64-1)}
		ws.byBranch[id] = w
	}
	return w.id, func(p promise) {
		ws.mu.Lock()
		defer ws.mu.Unlock()
		if until := sent.Add(p.For); p.For > 0 && until.After(w.until) {
			w.until, w.at, w.head = until, p.At, p.Head
		}
	}
}

// remove ends the branch's watch and returns its id, or zero.
func (ws *watches) remove(id branch.ID) uint64 {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	w := ws.byBranch[id]
	if w == nil {
		return 0
	}
	delete(ws.byBranch, id)
	return w.id
}

var revokeWatches = rpc.Method[[]branch.ID, struct{}]("index.revoke")

func (x *Index) revoked(_ context.Context, ids *[]branch.ID) (*struct{}, error) {
	for _, id := range *ids {
		x.watches.remove(id)
	}
	return &struct{}{}, nil
}

// revoke ends a node's watches of some branches.
func (x *Index) revoke(ctx context.Context, node consensus.NodeName, ids []branch.ID) (err error) {
	if node == x.host.Name() {
		_, err = x.revoked(ctx, &ids)
	} else {
		_, err = revokeWatches.Call(ctx, x.host.Client(node), &ids)
	}
	return err
}

type latestRequest struct {
	_       struct{} `cbor:",toarray"`
	Query   *shard.Query
	Watcher watcher
}

type latestReply struct {
	_       struct{} `cbor:",toarray"`
	Delta   *shard.Delta
	Promise promise
}

var fetchLatest = onLeader("latest", func(r *replica, ctx context.Context, req *latestRequest) (*latestReply, error) {
	g, q := r.reigning(), req.Query
	term, err := r.vouch(ctx, g, q.Branch, req.Watcher)
	if err != nil {
		return nil, err
	}
	if term > 0 && q.Since != 0 && q.Request == "" && g.head(q.Branch) == q.Since {
		return &latestReply{Delta: &shard.Delta{Head: q.Since}, Promise: promise{At: q.Since, Head: q.Since, For: term}}, nil
	}
	now := r.applied()
	defer now.Close()
	delta, err := now.Delta(req.Query)
	if err != nil {
		return nil, err
	}
	return &latestReply{Delta: delta, Promise: now.promise(delta, term)}, nil
})

func (i instant) promise(delta *shard.Delta, term time.Duration) promise {
	if len(delta.Held) > 0 {
		term = 0
	}
	return promise{At: i.version(), Head: delta.Head, For: term}
}

// askLeader answers a query of the present, and renews the branch's watch.
func (x *Index) askLeader(ctx context.Context, home branch.ShardID, q *shard.Query) (*latestReply, error) {
	id, note := x.watches.open(q.Branch)
	reply, err := fetchLatest.call(ctx, x, home, &latestRequest{Query: q, Watcher: watcher{Node: x.host.Name(), ID: id}})
	if err == nil {
		note(reply.Promise)
	}
	return reply, err
}
