package consensus

import (
	"context"
	"errors"
	"time"

	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
)

// ErrNotLeader makes a LeaderMethod be tried again, wherever the leader is by then.
var ErrNotLeader = &branch.Error{Code: "not_leader", Message: "this node does not lead the group"}

const (
	firstRetryPause = 2 * time.Millisecond
	lastRetryPause  = 50 * time.Millisecond
)

// route is the latest leader that a group is known to have had. Its context
// ends when there is a later one.
type route struct {
	term   uint64
	leader nodeID
	ctx    context.Context
	cancel context.CancelFunc
	calls  calls
}

func (h *Host) newRoute(term uint64, leader nodeID) *route {
	r := &route{term: term, leader: leader}
	r.ctx, r.cancel = context.WithCancel(h.ctx)
	return r
}

func (h *Host) observe(s status) {
	slot := h.routes[s.Group]
	if slot == nil || s.Lead == 0 {
		return
	}
	for old := slot.Load(); old.term < s.Term; old = slot.Load() {
		if next := h.newRoute(s.Term, s.Lead.node()); slot.CompareAndSwap(old, next) {
			old.cancel()
			old.calls.end(nil)
		} else {
			next.cancel()
		}
	}
}

// LeaderMethod names a call that runs on a group's leader: directly if that is
// this node, else over rpc. It is retried through elections until its context
// ends, so it may run more than once.
type LeaderMethod[Req, Resp any] string

type leaderRequest[Req any] struct {
	_     struct{} `cbor:",toarray"`
	Group GroupID
	Body  *Req
}

// leaderReply keeps the handler's errors apart from the transport's.
type leaderReply[Resp any] struct {
	_    struct{} `cbor:",toarray"`
	Body *Resp
	Err  *branch.Error
}

func (m LeaderMethod[Req, Resp]) remote() rpc.Method[leaderRequest[Req], leaderReply[Resp]] {
	return rpc.Method[leaderRequest[Req], leaderReply[Resp]](m)
}

// Handle serves m on h. The context of fn ends when the caller gives up or hears
// of a later leader. A direct call shares req and the reply with the caller.
func (m LeaderMethod[Req, Resp]) Handle(h *Host, fn func(ctx context.Context, g *Group, req *Req) (*Resp, error)) {
	run := func(ctx context.Context, id GroupID, req *Req) (*Resp, error) {
		g := h.Group(id)
		if g == nil {
			return nil, ErrNotLeader
		}
		term, ok := g.Leading()
		if !ok {
			return nil, ErrNotLeader
		}
		resp, err := fn(ctx, g, req)
		if errors.Is(err, branch.ErrUnavailable) || errors.Is(err, context.Canceled) {
			if now, ok := g.Leading(); !ok || now != term || ctx.Err() != nil {
				return nil, ErrNotLeader
			}
		}
		return resp, err
	}
	h.handlers.Store(string(m), run)
	m.remote().Handle(h.config.Server, func(ctx context.Context, req *leaderRequest[Req]) (*leaderReply[Resp], error) {
		if req.Body == nil {
			req.Body = new(Req)
		}
		resp, err := run(ctx, req.Group, req.Body)
		if err != nil {
			return &leaderReply[Resp]{Err: branch.AsError(err)}, nil
		}
		return &leaderReply[Resp]{Body: resp}, nil
	})
}

// Call runs m on the leader of a group, which need not have a copy on h.
func (m LeaderMethod[Req, Resp]) Call(ctx context.Context, h *Host, id GroupID, req *Req) (*Resp, error) {
	return m.CallWithin(ctx, h, id, req, 0)
}

// CallWithin is Call under the limit of Host.WithTimeout, unless that is zero. It needs no timer, and may take a second more.
func (m LeaderMethod[Req, Resp]) CallWithin(ctx context.Context, h *Host, id GroupID, req *Req, limit time.Duration) (*Resp, error) {
	c := &call{began: time.Now(), limit: limit}
	slot := h.routes[id]
	if slot == nil {
		return nil, branch.ErrInvalid.Withf("the cluster has no group %d", id)
	}
	for pause := firstRetryPause; ; pause = min(2*pause, lastRetryPause) {
		route := slot.Load()
		resp, err := m.try(ctx, h, route, c, id, req)
		if !errors.Is(err, ErrNotLeader) {
			return resp, err
		}
		select {
		case <-route.ctx.Done():
		case <-time.After(pause):
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return nil, noAnswer(ctx.Err(), id)
		}
		if h.isOverdue(c) {
			return nil, noAnswer(context.DeadlineExceeded, id)
		}
		if h.ctx.Err() != nil {
			return nil, errStopped
		}
	}
}

func (m LeaderMethod[Req, Resp]) try(ctx context.Context, h *Host, to *route, c *call, id GroupID, req *Req) (*Resp, error) {
	if to.leader == 0 {
		return nil, ErrNotLeader
	}
	ctx, c.cancel = context.WithCancel(ctx)
	defer c.cancel()
	to.calls.add(c)
	defer to.calls.remove(c)
	if to.ctx.Err() != nil { // perhaps before the call was listed
		return nil, ErrNotLeader
	}
	if to.leader == h.identity.Load().ID {
		run, ok := h.handlers.Load(string(m))
		if !ok {
			return nil, ErrNotLeader
		}
		return run.(func(context.Context, GroupID, *Req) (*Resp, error))(ctx, id, req)
	}
	reply, err := m.remote().Call(ctx, h.peers.clientOf(to.leader), &leaderRequest[Req]{Group: id, Body: req})
	switch {
	case errors.Is(err, branch.ErrUnavailable):
		return nil, ErrNotLeader
	case err != nil:
		return nil, err
	case reply.Err != nil:
		return nil, reply.Err
	case reply.Body == nil:
		return new(Resp), nil
	}
	return reply.Body, nil
}
