package index

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tinedb/tine/internal/branch"
)

// gates lets a shard's leader hold a branch's writes, for a cut or for a
// transaction that keeps losing. Entry is first come, first served, so held
// writes drain between one hold and the next. A gate only makes the checks in
// the log likely to pass; no promise rests on it.
type gates struct {
	mu    sync.Mutex
	busy  map[branch.ID]*gate
	turns map[uint64]func() // by attempt: ends the turn
}

type gate struct {
	room  *semaphore.Weighted
	users int
}

const (
	wholeGate = math.MaxInt32
	maxHold   = 10 * time.Second
)

func (g *gates) acquire(ctx context.Context, id branch.ID, share int64) (release func(), err error) {
	g.mu.Lock()
	at := g.busy[id]
	if at == nil {
		if g.busy == nil {
			g.busy, g.turns = map[branch.ID]*gate{}, map[uint64]func(){}
		}
		at = &gate{room: semaphore.NewWeighted(wholeGate)}
		g.busy[id] = at
	}
	at.users++
	g.mu.Unlock()
	leave := func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		at.users--
		if at.users == 0 {
			delete(g.busy, id)
		}
	}
	if err := at.room.Acquire(ctx, share); err != nil {
		leave()
		return nil, branch.ErrUnavailable.Withf("waiting for the other writers of the branch: %v", err)
	}
	return func() { at.room.Release(share); leave() }, nil
}

// enter admits one commit, at once if it is that attempt's turn.
func (g *gates) enter(ctx context.Context, id branch.ID, attempt uint64) (leave func(), err error) {
	if end := g.turn(attempt); end != nil {
		return end, nil
	}
	return g.acquire(ctx, id, 1)
}

// hold waits for the commits in flight, and keeps others out until release is
// called or limit has passed. In either case it then calls ended.
func (g *gates) hold(ctx context.Context, id branch.ID, limit time.Duration, ended func()) (release func(), err error) {
	leave, err := g.acquire(ctx, id, wholeGate)
	if err != nil {
		return nil, err
	}
	end := sync.OnceFunc(func() { leave(); ended() })
	timer := time.AfterFunc(min(limit, maxHold), end)
	return func() { timer.Stop(); end() }, nil
}

// held reports whether it is an attempt's turn.
func (g *gates) held(attempt uint64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.turns[attempt] != nil
}

// turn takes the attempt's turn off the list, and returns the way to end it, or nil.
func (g *gates) turn(attempt uint64) func() {
	g.mu.Lock()
	defer g.mu.Unlock()
	end := g.turns[attempt]
	delete(g.turns, attempt)
	return end
}

// turnRequest holds a branch for one attempt's commit. A zero For gives the turn up.
type turnRequest struct {
	Branch  branch.ID
	Attempt uint64
	For     time.Duration
}

var takeTurn = onLeader("turn", func(r *replica, ctx context.Context, req *turnRequest) (*struct{}, error) {
	g := &r.gates
	if end := g.turn(req.Attempt); end != nil {
		end()
	}
	if req.For == 0 {
		return &struct{}{}, nil
	}
	end, err := g.hold(ctx, req.Branch, req.For, func() { g.turn(req.Attempt) })
	if err != nil {
		return nil, err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.turns[req.Attempt] = end
	return &struct{}{}, nil
})
