package consensus

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
)

// NodeInfo describes a node, as this one last heard.
type NodeInfo struct {
	Name     NodeName
	Addr     string
	Info     []byte
	Up       bool
	Silence  time.Duration // since it was last heard
	UpFor    time.Duration // until then
	Draining bool
	Fitness  Fitness
	Groups   []GroupID // in which it votes
	Leads    []GroupID
	id       nodeID
}

// Serving reports whether the node is up and does not stand aside.
func (n NodeInfo) Serving() bool { return n.Up && !n.Fitness.Aside }

// Roster returns the cluster's nodes in order of name, without their groups;
// none until this one has joined.
func (h *Host) Roster() []NodeInfo {
	reg := h.registry()
	nodes := make([]NodeInfo, 0, len(reg.Nodes))
	for _, name := range slices.Sorted(maps.Keys(reg.Nodes)) {
		node := reg.Nodes[name]
		nodes = append(nodes, NodeInfo{
			Name: name, Addr: node.Addr, Info: node.Info, Up: h.upAt(node), Silence: time.Duration(h.peers.silence(node.ID)) * tickInterval,
			UpFor: time.Duration(h.peers.upFor(node.ID)) * tickInterval, Draining: node.Draining, Fitness: h.peers.fitness(node.ID), id: node.ID,
		})
	}
	return nodes
}

// upAt does not count a node that has moved until the registry says so, since its Info is out of date too.
func (h *Host) upAt(node nodeRecord) bool {
	return h.peers.up(node.ID) && h.peers.sighting(node.ID).Addr == node.Addr
}

// Nodes is Roster, with the groups.
func (h *Host) Nodes() []NodeInfo {
	nodes := h.Roster()
	for _, id := range h.GroupIDs() {
		now := h.membersOf(id)
		for i, node := range nodes {
			if now != nil && now.votes(now.on(node.id)) {
				nodes[i].Groups = append(node.Groups, id)
			}
			if h.routes[id].Load().leader == node.id && h.peers.statusOf(node.id, id).leads() {
				nodes[i].Leads = append(node.Leads, id)
			}
		}
	}
	return nodes
}

// Size returns the number of nodes in the cluster.
func (h *Host) Size() int { return len(h.registry().Nodes) }

// Leader returns the node that has just said that it leads a group, without its groups.
func (h *Host) Leader(id GroupID) (NodeInfo, bool) {
	leader := h.routes[id].Load().leader
	if !h.peers.statusOf(leader, id).leads() {
		return NodeInfo{}, false
	}
	name := h.peers.sighting(leader).Name
	node, ok := h.registry().Nodes[name]
	return NodeInfo{Name: name, Addr: node.Addr, Info: node.Info, Up: true, Draining: node.Draining, Fitness: h.peers.fitness(node.ID), id: node.ID}, ok && h.upAt(node)
}

// Client returns the host's connection to a node. Do not close it.
func (h *Host) Client(name NodeName) *rpc.Client { return h.peers.client(name) }

// Settled reports whether every group has the voters and the leader that it
// should have, and all of those are up. It is then safe to stop one node.
func (h *Host) Settled() bool {
	reg := h.registry()
	planned := reg.clone()
	planned.place(h.specs, h.health)
	for id, voters := range reg.Voters {
		now := h.membersOf(id)
		if now == nil || len(now.Voters) != len(voters) || len(now.all()) != len(reg.wanted(h.specs[id])) || h.routes[id].Load().leader != voters[0] {
			return false
		}
		for _, node := range voters {
			if !now.votes(now.on(node)) || h.peers.statusWithin(quietTicks+freshTicks, node, id).Lead.node() != voters[0] {
				return false
			}
		}
	}
	return h.admitted.Load() && len(reg.Voters) > 0 && planned.equal(reg)
}

// Drain moves leadership and votes off a node, and returns once that is done.
// The node keeps the votes that no other can take, so no group is weakened. It
// stays drained, across restarts, until Resume.
func (h *Host) Drain(ctx context.Context, name NodeName) error { return h.empty(ctx, name, false) }

// Resume lets a drained node take copies and leadership again.
func (h *Host) Resume(ctx context.Context, name NodeName) error {
	return h.updateRegistry(ctx, func(r *registry) error {
		node, ok := r.Nodes[name]
		if !ok {
			return unknownNode(name)
		}
		node.Draining, node.Leaving = false, false
		r.Nodes[name] = node
		return nil
	})
}

// Vacate is the first half of Remove. Unlike Drain, it does not wait for a successor that is down.
func (h *Host) Vacate(ctx context.Context, name NodeName) error { return h.empty(ctx, name, true) }

// Remove drains a node, running or dead, and takes it out of the cluster. If
// fewer than three nodes remain, the groups are left with fewer voters.
func (h *Host) Remove(ctx context.Context, name NodeName) error {
	if name == h.config.Name {
		return branch.ErrInvalid.Withf("node %s cannot remove itself; ask another node", name)
	}
	if err := h.Vacate(ctx, name); err != nil {
		return err
	}
	return h.updateRegistry(ctx, func(r *registry) error {
		node, ok := r.Nodes[name]
		if ok && !node.Leaving {
			return branch.ErrBusy.Withf("node %s was resumed during its removal", name)
		} else if ok {
			r.Retired[node.ID] = verdictRemoved
			delete(r.Nodes, name)
		}
		return nil
	})
}

func unknownNode(name NodeName) error {
	return branch.ErrNotFound.Withf("the cluster has no node named %q", name)
}

func (h *Host) empty(ctx context.Context, name NodeName, leaving bool) error {
	var id nodeID
	err := h.updateRegistry(ctx, func(r *registry) error {
		node, ok := r.Nodes[name]
		if !ok {
			return unknownNode(name)
		}
		id, node.Draining, node.Leaving = node.ID, true, node.Leaving || leaving
		r.Nodes[name] = node
		if count(slices.Collect(maps.Values(r.Nodes)), func(n nodeRecord) bool { return !n.Draining && h.peers.up(n.ID) }) == 0 {
			return branch.ErrInvalid.Withf("no other node is up to take over from %s; add or resume one first", name)
		}
		r.place(h.specs, h.health)
		return nil
	})
	for err == nil && !h.emptied(id) {
		if !retry.Sleep(ctx, tickInterval) {
			return branch.ErrUnavailable.Withf("node %s is still being drained; ask again to go on waiting", name)
		}
	}
	return err
}

func (h *Host) emptied(node nodeID) bool {
	for id, voters := range h.registry().Voters {
		now := h.membersOf(id)
		if now == nil || h.routes[id].Load().leader == node || now.votes(now.on(node)) && !slices.Contains(voters, node) {
			return false
		}
	}
	return true
}
