package consensus

import (
	"context"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tinedb/tine/internal/base/retry"
)

const (
	stewardInterval = 500 * time.Millisecond
	stewardTimeout  = 2 * time.Second
	steadyTicks     = 20   // that a node must have been up before it is handed leadership
	goneTicks       = 30   // of silence, before healthGone
	maxApplyLag     = 5000 // entries, for the same
)

// steward does the node's share of keeping the cluster as the registry says.
func (h *Host) steward() {
	for {
		select {
		case <-h.ctx.Done():
			return
		case <-h.changed:
		case <-time.After(stewardInterval):
		}
		if h.admitted.Load() {
			ctx, cancel := context.WithTimeout(h.ctx, stewardTimeout)
			h.publishSelf(ctx)
			h.plan(ctx)
			h.reconcile(ctx)
			cancel()
			h.dropRemovedCopies()
		}
	}
}

// whenChanged commits edit only if it would change the registry, so that a
// settled cluster sends nothing. A failure is retried at the steward's next turn.
func (h *Host) whenChanged(ctx context.Context, edit func(*registry)) {
	current := h.registry()
	next := current.clone()
	edit(next)
	if !next.equal(current) {
		_ = h.updateRegistry(ctx, func(r *registry) error { edit(r); return nil })
	}
}

func (h *Host) publishSelf(ctx context.Context) {
	h.whenChanged(ctx, func(r *registry) {
		if node := r.Nodes[h.config.Name]; node.ID == h.identity.Load().ID {
			node.Addr, node.Info = h.config.Addr, h.config.Info
			r.Nodes[h.config.Name] = node
		}
	})
}

func (h *Host) plan(ctx context.Context) {
	if _, ok := h.Group(registryGroup).Leading(); ok {
		h.whenChanged(ctx, func(r *registry) { r.place(h.specs, h.health) })
	}
}

func (h *Host) health(id nodeID) health {
	switch {
	case h.peers.up(id) && h.longAside(id):
		return healthAside
	case h.peers.up(id):
		return healthUp
	case h.peers.silence(id) > int64(h.config.DeadAfter/tickInterval):
		return healthDead
	case h.peers.sighting(id) != nil && h.peers.silence(id) > goneTicks:
		return healthGone
	}
	return healthSilent
}

// reconcile takes one step for each group that this node leads, having made
// sure that its registry is not behind the one that an earlier leader followed.
func (h *Host) reconcile(ctx context.Context) {
	for _, g := range h.groups() {
		r, needed := g.replica.Load(), false
		if _, ok := g.Leading(); !ok || r == nil || !r.do(func() { needed = r.nextStep() != nil }) || !needed {
			continue
		}
		if _, err := h.Group(registryGroup).Barrier(ctx); err != nil {
			return
		}
		r.do(func() {
			if step := r.nextStep(); step != nil {
				step()
			}
		})
	}
}

// nextStep returns what brings the group nearer to the registry, or nil. A copy
// starts as a learner and votes only once it has caught up; a voter goes only
// after its successor votes, unless it can never come back.
func (r *replica) nextStep() func() {
	state, at := r.raft.Status(), r.group.position()
	reg, now := r.host.registry(), at.Members
	voters, wanted := reg.Voters[r.group.ID()], reg.wanted(r.group.spec)
	if state.Lead != uint64(r.id) || r.changes != now.Changes || len(voters) == 0 || r.frozen() {
		return nil
	}
	caughtUp := func(id replicaID) bool {
		p := state.Progress[uint64(id)]
		return id == r.id || r.host.peers.up(id.node()) && p.State == tracker.StateReplicate && p.Match >= r.lateCommits[0]
	}
	change := func(kind pb.ConfChangeType, id replicaID) func() {
		return func() {
			r.host.logger.Info("changing members", "group", r.group.ID(), "change", kind, "member", reg.nameOf(id.node()))
			_ = r.raft.ProposeConfChange(&pb.ConfChange{Type: &kind, NodeId: new(uint64(id))})
		}
	}

	for _, id := range now.all() {
		if _, retired := reg.Retired[id.node()]; id != r.id && (retired || !now.votes(id) && !slices.Contains(wanted, id.node())) {
			return change(pb.ConfChangeRemoveNode, id)
		}
	}
	complete, awaited := true, false
	for _, node := range voters {
		id := now.on(node)
		if id != 0 && !now.votes(id) && caughtUp(id) {
			return change(pb.ConfChangeAddNode, id)
		}
		complete, awaited = complete && now.votes(id), awaited || !now.votes(id) && r.host.peers.up(node)
	}
	for _, node := range wanted {
		if now.on(node) == 0 {
			return change(pb.ConfChangeAddLearnerNode, node.replica(now.Changes+1))
		}
	}
	// The plan may have chosen a successor just before it showed to be down. A spare node will take its
	// place once it counts as dead. With none to spare, a node that is being removed does not wait for it.
	spare := slices.ContainsFunc(slices.Collect(maps.Values(reg.Nodes)), func(node nodeRecord) bool {
		return !node.Draining && !slices.Contains(voters, node.ID) && r.host.health(node.ID) == healthUp
	})
	for _, id := range now.Voters {
		waits := awaited || !complete && (spare || !reg.Nodes[reg.nameOf(id.node())].Leaving)
		if id == r.id || slices.Contains(voters, id.node()) || waits && len(now.Voters) <= votersPerGroup {
			continue
		}
		if rest := count(now.Voters, func(v replicaID) bool { return v != id && caughtUp(v) }); 2*rest > len(now.Voters)-1 {
			return change(pb.ConfChangeAddLearnerNode, id)
		}
	}
	return r.handOver(reg, now, caughtUp)
}

// handOver passes leadership to the preferred node or, if this one is being
// emptied or stands aside, to any that will do.
func (r *replica) handOver(reg *registry, now members, caughtUp func(replicaID) bool) func() {
	voters := reg.Voters[r.group.ID()]
	if r.freeze != nil { // its image is still being read
		return nil
	}
	// A follower that has yet to apply a change of members declines to campaign, and the group then takes nothing for an election's time.
	if r.lastChange.number != now.Changes {
		r.lastChange.number, r.lastChange.by = now.Changes, r.group.Applied()
	}
	needed := max(r.lastChange.by, max(r.group.Applied(), maxApplyLag)-maxApplyLag)
	aside := r.host.Fitness().Aside
	if slices.Contains(voters, r.id.node()) && !reg.Nodes[r.host.config.Name].Draining && !aside {
		voters = voters[:1]
	}
	for _, node := range voters {
		id, seen := now.on(node), r.host.peers.sighting(node)
		if id == r.id && !aside {
			break
		}
		if id != r.id && now.votes(id) && caughtUp(id) && !seen.Fitness.Aside && r.now-seen.since >= steadyTicks &&
			r.host.peers.statusOf(node, r.group.ID()).Applied >= needed {
			return func() { r.raft.TransferLeader(uint64(id)) }
		}
	}
	return nil
}

// StepDown hands this node's groups to other leaders, so that they need not wait
// out its silence when it stops. It returns when that is done or ctx ends.
func (h *Host) StepDown(ctx context.Context) {
	h.stopping.Store(true)
	h.news.raise()
	for {
		handing := false
		for _, g := range h.groups() {
			var heir replicaID
			if g.status.Load().leads() && g.inLoop(func(r *replica) { heir = r.abdicate() }) && heir != 0 {
				handing = true
			}
		}
		if !handing || !retry.Sleep(ctx, lastRetryPause/5) {
			return
		}
	}
}

// abdicate starts a transfer to the live voter with the most log, if there is one.
func (r *replica) abdicate() (heir replicaID) {
	state := r.raft.Status()
	if state.LeadTransferee != raft.None {
		return replicaID(state.LeadTransferee)
	}
	for _, id := range r.group.position().Members.Voters {
		if id != r.id && r.host.peers.statusOf(id.node(), r.group.ID()).Lead == r.id && state.Progress[uint64(id)].Match > state.Progress[uint64(heir)].Match {
			heir = id
		}
	}
	if heir != 0 {
		r.raft.TransferLeader(uint64(heir))
	}
	return heir
}

func count[T any](items []T, match func(T) bool) (n int) {
	for _, item := range items {
		if match(item) {
			n++
		}
	}
	return n
}
