package consensus

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tinedb/tine/internal/base/rpc"
)

// raftNotice is an envelope, the mark of its receiver, and its group's messages to one node.
const raftNotice rpc.Notice = "consensus.raft"

// maxSpareBytes is the largest buffer that is kept for another use.
const maxSpareBytes = 1 << 20

const envelopeSize, markSize = 5*8 + 4, 2 * 8

// peers knows how to reach the other nodes, and what each last said. An address
// that a node gave for itself counts before a configured one, and that before
// the registry's, which may be out of date.
type peers struct {
	host      *Host
	unflushed mailbox[*rpc.Client]

	mu      sync.RWMutex
	addrs   map[NodeName]string
	clients map[way]*rpc.Client
	heard   map[nodeID]*sighting
	closed  bool
}

// A way is one connection to a node. Notices have their own, so that Raft never queues behind calls.
type way struct {
	addr    string
	notices bool
}

func newPeers(h *Host) *peers {
	p := &peers{host: h, addrs: map[NodeName]string{}, clients: map[way]*rpc.Client{}, heard: map[nodeID]*sighting{}}
	maps.Copy(p.addrs, h.config.Peers)
	p.addrs[h.config.Name] = h.config.Addr
	return p
}

func (p *peers) learn(name NodeName, addr string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.addrs[name] = addr
}

func (p *peers) names() []NodeName {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return slices.Collect(maps.Keys(p.addrs))
}

func (p *peers) client(name NodeName) *rpc.Client { return p.dial(name, false) }

func (p *peers) notifier(name NodeName) *rpc.Client { return p.dial(name, true) }

func (p *peers) clientOf(node nodeID) *rpc.Client { return p.client(p.nameOf(node)) }

func (p *peers) notifierOf(node nodeID) *rpc.Client { return p.notifier(p.nameOf(node)) }

func (p *peers) dial(name NodeName, notices bool) *rpc.Client {
	p.mu.RLock()
	addr, ok := p.addrs[name]
	if !ok {
		addr = p.host.registry().Nodes[name].Addr
	}
	client := p.clients[way{addr, notices}]
	p.mu.RUnlock()
	if client != nil {
		return client
	}

	p.mu.Lock()
	defer p.mu.Unlock()
	client = p.clients[way{addr, notices}]
	if client == nil {
		client = rpc.NewClient(addr, p.host.config.Security)
		if dial := p.host.config.Dial; dial != nil {
			client.Dial = dial
		}
		if p.closed || addr == "" {
			client.Close()
		}
		p.clients[way{addr, notices}] = client
	}
	return client
}

func (p *peers) nameOf(node nodeID) NodeName {
	if s := p.sighting(node); s != nil {
		return s.Name
	}
	return p.host.registry().nameOf(node)
}

func (p *peers) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	for _, client := range p.clients {
		client.Close()
	}
}

// envelope begins a notice about a group with the node's stamp.
func (h *Host) envelope(group GroupID) []byte {
	s := h.stamp()
	body := make([]byte, 0, 2*envelopeSize)
	for _, field := range []uint64{s.Cluster, uint64(s.Node), s.Boot, s.Started, s.Writes} {
		body = binary.BigEndian.AppendUint64(body, field)
	}
	return binary.BigEndian.AppendUint32(body, uint32(group))
}

// unseal returns what follows an envelope, and whether its sender is to be heard.
func (h *Host) unseal(body []byte) (group GroupID, rest []byte, ok bool) {
	if len(body) < envelopeSize {
		return 0, nil, false
	}
	field := func(i int) uint64 { return binary.BigEndian.Uint64(body[8*i:]) }
	sender := stamp{field(0), nodeID(field(1)), field(2), field(3), field(4)}
	return GroupID(binary.BigEndian.Uint32(body[envelopeSize-4:])), body[envelopeSize:], h.trusts(sender)
}

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// send packs messages into one notice, or a few if they are large, for the next dispatch.
func (r *replica) send(to replicaID, messages []*pb.Message) {
	if r.host.log.stalled() || r.host.witness.rewound.Load() {
		return
	}
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	body, client := append((*buffer)[:0], r.host.envelope(r.group.ID())...), r.host.peers.notifierOf(to.node())
	defer r.host.peers.unflushed.add(client)
	heard := r.host.witness.markOf(to.node())
	body = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(body, heard.Boot), heard.Writes)
	for i, m := range messages {
		body = packMessage(body, m)
		if i+1 < len(messages) && len(body) < maxBatchBytes {
			continue
		}
		if !raftNotice.Queue(client, body) && m.GetType() == pb.MsgApp {
			r.chores.put(func() { r.raft.ReportUnreachable(uint64(to)) })
		}
		body = body[:envelopeSize+markSize]
	}
	if cap(body) <= maxSpareBytes {
		*buffer = body
	}
}

func (p *peers) receive(body []byte) {
	group, body, ok := p.host.unseal(body)
	if !ok || len(body) < markSize {
		return
	}
	heard, body := mark{binary.BigEndian.Uint64(body), binary.BigEndian.Uint64(body[8:])}, body[markSize:]
	var messages []*pb.Message
	for len(body) > 0 {
		m, rest := unpackMessage(body)
		if m == nil || m.GetType() == pb.MsgSnap {
			return
		}
		messages, body = append(messages, m), rest
	}
	if len(messages) == 0 || replicaID(messages[0].GetTo()).node() == p.host.identity.Load().ID && !p.host.keepsUpWith(heard) {
		return
	}
	if r := p.host.replicaFor(group, replicaID(messages[0].GetTo())); r != nil && r.inbox.len() < maxInbox {
		r.post(messages...)
	}
}
