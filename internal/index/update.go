package index

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/fault"
	"github.com/tinedb/tine/internal/index/shard"
)

// ErrApplied means that an earlier Update with the same ID took effect.
var ErrApplied = shard.ErrApplied

// WriteOptions qualify an Update.
type WriteOptions struct {
	// ID, if set, makes a repeat within five minutes return ErrApplied.
	ID [16]byte
	// Holder is the writer, whose own lease is not recalled.
	Holder Holder
}

// optimisticRuns is how often a transaction may conflict before it takes a
// turn, during which the branch's other writers wait.
const optimisticRuns = 2

// Update runs fn on the branch's view and commits what it wrote, once, as if
// nothing else ran meanwhile. An error from fn, which Update returns, and a run
// that writes nothing are as current as a Read. After ErrUnavailable the writes
// may or may not take effect.
func (x *Index) Update(ctx context.Context, view *branch.View, options WriteOptions, fn func(Txn) error) error {
	c := shard.Commit{Branch: view.Branch, Holder: shard.Holder(options.Holder)}
	if options.ID != [16]byte{} {
		c.Request = string(options.ID[:])
	}
	return x.transact(ctx, view, c, fn)
}

func (x *Index) transact(ctx context.Context, view *branch.View, c shard.Commit, fn func(Txn) error) error {
	if view.ReadOnly {
		return branch.ErrReadOnly
	}
	u := updater{index: x, view: view, fn: fn, template: c}
	for {
		if again, err := u.attempt(ctx); !again {
			return err
		}
	}
}

// updater runs a transaction until it has an outcome.
type updater struct {
	index     *Index
	view      *branch.View
	fn        func(Txn) error
	template  shard.Commit
	runs      int
	conflicts int
	took      time.Duration // by the last run of fn
	next      *reader       // current as of an instant during the call
}

func (u *updater) attempt(ctx context.Context) (again bool, err error) {
	x, c := u.index, u.template
	c.Attempt = 1 + rand.Uint64N(1<<64-1)
	sent := false
	if u.conflicts >= optimisticRuns && u.next == nil {
		turn := turnRequest{Branch: c.Branch, Attempt: c.Attempt, For: time.Second + 3*u.took}
		if _, err := takeTurn.call(ctx, x, u.view.Shard, &turn); err != nil {
			return false, err
		}
		defer func() {
			if turn.For = 0; !sent {
				_, _ = takeTurn.call(ctx, x, u.view.Shard, &turn) // it ends by itself anyway
			}
		}()
	}

	r, current := u.next, true
	if u.next = nil; u.runs == 0 {
		r = x.openCached(ctx, u.view)
		current = r == nil
	}
	if r == nil {
		if r, err = x.openLatest(ctx, u.view, c.Request); err != nil {
			return false, err
		}
	}
	base, t, start := r.layer, &transaction{reader: r}, time.Now()
	err = r.run(func(Reader) error { return u.fn(t) })
	u.runs, u.took = u.runs+1, time.Since(start)

	switch {
	case r.waits:
		err = x.awaitOpen(ctx, u.view)
		return err == nil, err
	case err == nil && (len(t.writes) > 0 || c.Merge != 0):
		if err = t.prepare(&c); err == nil {
			sent = true
			return u.commit(ctx, t, base, &c)
		}
	}
	if current {
		return false, err
	}
	// The outcome came from a cached view, and stands if that was current.
	latest, openErr := x.openLatest(ctx, u.view, c.Request)
	if openErr != nil {
		return false, openErr
	}
	if latest.layer.head == base.head && len(latest.held) == 0 {
		latest.close()
		return false, err
	}
	u.next = latest
	return true, nil
}

func (u *updater) commit(ctx context.Context, t *transaction, base *layer, c *shard.Commit) (again bool, err error) {
	x := u.index
	if c.Branch != branch.Main && c.Bytes > 0 {
		c.Limit = x.config.WriteLimit
	}
	fault.Point("index.commit")
	reply, err := commit.call(ctx, x, u.view.Shard, c)
	switch {
	case err != nil:
		return false, err
	case reply.Conflict:
		u.conflicts++
		return true, nil
	case c.Merge != 0:
	case c.Branch == branch.Main:
		x.mainHead.Store(uint64(reply.Version))
	case reply.Delta == nil:
		for _, w := range t.writes {
			w.record.Stamp.From = reply.Version
		}
		t.layer.head, t.layer.checked = reply.Version, time.Now()
		x.cache.put(t.layer)
	case reply.Delta.Next == "":
		if next := base.edit(); next.add(reply.Delta.Versions) == nil {
			next.head, next.checked = reply.Delta.Head, time.Now()
			x.cache.put(next)
		}
	}
	return false, nil
}

type commitReply struct {
	Conflict bool           `cbor:"1,keyasint,omitempty"`
	Version  branch.Version `cbor:"2,keyasint,omitempty"`
	// Delta is set if the branch had other changes since the commit's base.
	Delta *shard.Delta `cbor:"3,keyasint,omitempty"`
}

var commit = onLeader("commit", (*replica).commit)

// commit proposes c until nothing but a conflict is in its way. It waits
// outside the gate, so that no cut waits for a merge or a lease.
func (r *replica) commit(ctx context.Context, c *shard.Commit) (*commitReply, error) {
	recalling := false
	for {
		leave, err := r.gates.enter(ctx, c.Branch, c.Attempt)
		if err != nil {
			return nil, err
		}
		result, err := r.propose(ctx, shard.Command{Commit: c})
		leave()
		switch err {
		case nil:
			fault.Point("index.committed")
			return r.committed(c, result), nil
		case shard.ErrConflict:
			return &commitReply{Conflict: true}, nil
		case shard.ErrLocked:
			err = r.awaitUnlocked(ctx, c.Branch)
		case shard.ErrLeased:
			if !recalling {
				recalling = true
				r.lessor.want(c.Branch, 1)
				defer r.lessor.want(c.Branch, -1)
			}
			err = r.recall(ctx, c.Branch, c.Holder)
		}
		if err != nil {
			return nil, err
		}
	}
}

func (r *replica) committed(c *shard.Commit, result shard.Result) *commitReply {
	reply := &commitReply{Version: result.Version}
	if result.Prev == c.Base || c.Branch == branch.Main || c.Merge != 0 {
		return reply
	}
	now := r.applied()
	defer now.Close()
	var err error
	reply.Delta, err = now.Delta(&shard.Query{Branch: c.Branch, Since: c.Base, At: shard.Latest})
	if errors.Is(err, branch.ErrDiscarded) {
		reply.Delta = &shard.Delta{Head: c.Base}
	}
	return reply
}

func (r *replica) awaitUnlocked(ctx context.Context, id branch.ID) error {
	var merge branch.MergeID
	return r.await(ctx, id, func(b shard.Branch) bool {
		if merge == 0 {
			merge = b.Merge
		}
		return b.Merge == 0 || b.Merge != merge || b.Fenced
	})
}
