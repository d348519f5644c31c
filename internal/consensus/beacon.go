package consensus

import (
	"slices"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/base/rpc"
)

const beaconNotice rpc.Notice = "consensus.beacon"

const (
	beaconTicks = 2
	quietTicks  = 8  // between the beacons of two nodes that lead nothing
	freshTicks  = 6  // for which a beacon stands in for Raft's heartbeats
	upTicks     = 20 // for which it shows that its node is up
)

// beacon is what every node keeps telling every other. It travels with Raft's
// messages, so it arrives when they would.
type beacon struct {
	_       struct{} `cbor:",toarray"`
	Sender  stamp
	Name    NodeName
	Addr    string
	Copies  []status
	Fitness Fitness
	Cramped bool // see room.go
}

// status is what one copy knows of its group.
type status struct {
	_       struct{} `cbor:",toarray"`
	Group   GroupID
	Replica replicaID
	Term    uint64
	Lead    replicaID
	Commit  uint64
	Applied uint64   // only in beacons
	Members *members // only in a leader's beacons and answers
	Frozen  bool     // by a backup; only a leader knows
}

func (s *status) leads() bool { return s.Replica != 0 && s.Lead == s.Replica }

// sighting is a node's last beacon.
type sighting struct {
	beacon
	at     int64 // the tick at which it came
	since  int64 // from which the node has been up without a break
	turned int64 // at which it last stood aside, or came back
	upFrom int64 // as since, where only a silence of upTicks is a break
}

func (h *Host) sendBeacons(all bool) {
	if !h.admitted.Load() || h.log.stalled() {
		return
	}
	b := beacon{Sender: h.stamp(), Name: h.config.Name, Addr: h.config.Addr, Fitness: h.Fitness(), Cramped: h.cramped.Load()}
	b.Fitness.Aside = b.Fitness.Aside || h.stopping.Load() // or its heirs would hand its groups back
	for _, g := range h.groups() {
		s, at := *g.status.Load(), g.position()
		s.Applied = at.Index
		if s.leads() {
			s.Members = &at.Members
		}
		if s.Replica != 0 {
			b.Copies = append(b.Copies, s)
		}
	}
	h.peers.note(b)
	body := codec.Marshal(b)
	names := h.leaders()
	if h.now()%quietTicks == 0 || all || slices.ContainsFunc(b.Copies, func(s status) bool { return s.leads() }) {
		names = h.acquaintances()
	}
	for _, name := range names {
		beaconNotice.Send(h.peers.notifier(name), body)
	}
}

// leaders returns the other nodes that were last known to lead a group.
func (h *Host) leaders() (names []NodeName) {
	for _, route := range h.routes {
		if s := h.peers.sighting(route.Load().leader); s != nil && s.Name != h.config.Name && !slices.Contains(names, s.Name) {
			names = append(names, s.Name)
		}
	}
	return names
}

func (h *Host) receiveBeacon(body []byte) {
	var b beacon
	if codec.Unmarshal(body, &b) != nil || !h.trusts(b.Sender) {
		return
	}
	h.peers.note(b)
	for _, s := range b.Copies {
		h.observe(s)
	}
}

func (p *peers) note(b beacon) {
	now := p.host.now()
	s := &sighting{b, now, now, now, now}
	p.mu.Lock()
	defer p.mu.Unlock()
	last := p.heard[b.Sender.Node]
	if last != nil && now-last.at < upTicks {
		s.upFrom = last.upFrom
	}
	if last != nil && last.Sender.Boot == b.Sender.Boot && now-last.at <= freshTicks {
		s.since = last.since
		if last.Fitness.Aside == b.Fitness.Aside {
			s.turned = last.turned
		}
	}
	p.heard[b.Sender.Node], p.addrs[b.Name] = s, b.Addr
}

func (p *peers) sighting(node nodeID) *sighting {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.heard[node]
}

// silence returns the ticks since a node was heard, or else since this one started.
func (p *peers) silence(node nodeID) int64 {
	if s := p.sighting(node); s != nil {
		return p.host.now() - s.at
	}
	return p.host.now()
}

func (p *peers) up(node nodeID) bool { return p.sighting(node) != nil && p.silence(node) <= upTicks }

// upFor returns the ticks for which a node had been up when it was last heard.
func (p *peers) upFor(node nodeID) int64 {
	if s := p.sighting(node); s != nil {
		return s.at - s.upFrom
	}
	return 0
}

// upNames returns the nodes that have been heard lately.
func (p *peers) upNames() (names []NodeName) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, s := range p.heard {
		if p.host.now()-s.at <= upTicks {
			names = append(names, s.Name)
		}
	}
	return names
}

// statusOf returns what a node has just said of a group, or the zero status.
// Only a leader, or a question about one, can count on an answer.
func (p *peers) statusOf(node nodeID, group GroupID) *status {
	return p.statusWithin(freshTicks, node, group)
}

func (p *peers) statusWithin(ticks int64, node nodeID, group GroupID) *status {
	if s := p.sighting(node); s != nil && p.host.now()-s.at <= ticks {
		for i := range s.Copies {
			if s.Copies[i].Group == group {
				return &s.Copies[i]
			}
		}
	}
	return &status{}
}

// membersOf returns a group's members according to its leader, or nil.
func (h *Host) membersOf(group GroupID) *members {
	return h.peers.statusOf(h.routes[group].Load().leader, group).Members
}
