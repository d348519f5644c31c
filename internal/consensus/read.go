package consensus

import (
	"maps"
	"slices"
	"sync"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/base/rpc"
)

// A question asks a copy for its status, and an answer gives it.
const (
	questionNotice rpc.Notice = "consensus.question"
	answerNotice   rpc.Notice = "consensus.answer"
)

type poll struct {
	_      struct{} `cbor:",toarray"`
	Round  uint64
	Status status // of the sender
}

// readRound finds an index that covers all that was committed before it began.
// Every Barrier that came before then shares it.
//
// It is Raft's ReadIndex, with the reader counting the quorum in the leader's
// place. If a leader gives its commit index, and a majority of its voters are in
// no later term, all after the round began, then no later leader had committed
// anything by then. The reader's own copy counts, so with three voters a round
// is one question and one answer, and Raft's loop is not woken.
type readRound struct {
	heard map[nodeID]status
	done  chan struct{}
	index uint64
}

// reads keeps one round in flight while the next gathers callers.
type reads struct {
	mu           sync.Mutex
	flying, next *readRound
	number       uint64   // of the flying round; it starts at random
	panel        []nodeID // whose answers ended the last round
}

// testimony returns this copy's status. It has Members only if the copy leads
// and knows all that earlier leaders committed.
func (g *Group) testimony() status {
	at := g.at.Load()
	s := *g.status.Load()
	if s.leads() && at.Term == s.Term {
		s.Members = &at.Members
	}
	return s
}

func (g *Group) joinRound() *readRound {
	rs := &g.reads
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.next == nil {
		rs.next = &readRound{heard: map[nodeID]status{}, done: make(chan struct{})}
	}
	round := rs.next
	if rs.flying == nil {
		g.advanceRounds()
	}
	return round
}

// advanceRounds ends the flying round if it can, and then begins the next.
func (g *Group) advanceRounds() {
	rs := &g.reads
	for rs.flying == nil || g.conclude(rs.flying) {
		rs.flying, rs.next = rs.next, nil
		if rs.flying == nil {
			return
		}
		rs.number++
		if len(rs.panel) == 0 {
			g.ask(g.everyVoter())
		} else {
			g.ask(rs.panel)
		}
	}
}

func (g *Group) conclude(round *readRound) bool {
	own := g.testimony()
	round.heard[own.Replica.node()] = own
	for _, leader := range round.heard {
		if leader.Members == nil {
			continue
		}
		voters := leader.Members.Voters
		if 2*count(voters, func(id replicaID) bool {
			s := round.heard[id.node()]
			return s.Replica == id && s.Term <= leader.Term
		}) > len(voters) {
			delete(round.heard, own.Replica.node())
			g.reads.panel = slices.AppendSeq(g.reads.panel[:0], maps.Keys(round.heard))
			round.index = leader.Commit
			close(round.done)
			return true
		}
	}
	return false
}

func (g *Group) everyVoter() []nodeID {
	nodes := []nodeID{g.status.Load().Lead.node()}
	for _, id := range g.position().Members.Voters {
		if id.node() != nodes[0] {
			nodes = append(nodes, id.node())
		}
	}
	return nodes
}

func (g *Group) ask(nodes []nodeID) {
	own := *g.status.Load()
	body := append(g.host.envelope(g.ID()), codec.Marshal(poll{Round: g.reads.number, Status: own})...)
	for _, node := range nodes {
		if own.Replica != 0 && node != 0 && node != own.Replica.node() {
			questionNotice.Send(g.host.peers.notifierOf(node), body)
		}
	}
}

// askAgain covers for lost messages, silent voters and a new leader.
func (g *Group) askAgain() {
	g.reads.mu.Lock()
	defer g.reads.mu.Unlock()
	if g.reads.flying != nil {
		g.ask(g.everyVoter())
		g.advanceRounds()
	}
}

// polled adapts fn to a notice that holds a poll.
func (h *Host) polled(fn func(*Group, poll)) func([]byte) {
	return func(body []byte) {
		var p poll
		if id, rest, ok := h.unseal(body); ok && codec.Unmarshal(rest, &p) == nil {
			if g := h.Group(id); g != nil {
				fn(g, p)
			}
		}
	}
}

func (g *Group) answer(question poll) {
	own, r, asker := g.testimony(), g.replica.Load(), question.Status.Replica
	if own.Replica == 0 || r == nil {
		return
	}
	if own.leads() && own.Commit > question.Status.Commit {
		r.chores.put(func() { r.outbox.hasten(asker) })
	}
	body := append(g.host.envelope(g.ID()), codec.Marshal(poll{Round: question.Round, Status: own})...)
	answerNotice.Send(g.host.peers.notifierOf(asker.node()), body)
}

func (g *Group) hear(answer poll) {
	rs := &g.reads
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.flying != nil && answer.Round == rs.number {
		rs.flying.heard[answer.Status.Replica.node()] = answer.Status
		g.advanceRounds()
	}
}
