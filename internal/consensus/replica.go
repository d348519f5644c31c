package consensus

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Time is counted in ticks, and a node that is paused or starved misses them. So
// it does not blame others for its own delays, and no clock can affect safety.
const (
	tickInterval  = 100 * time.Millisecond
	electionTicks = 7  // a leader is given up after one to two times this
	settleTicks   = 3  // for a proposal to be applied after its leader has gone
	forwardTicks  = 50 // for a proposal that was sent to the leader
	eagerTicks    = 10 // after its start, in which the preferred leader calls elections at once
	lateTicks     = 5  // by which a copy may trail a busy group, and count as caught up; a hand-over has electionTicks to make that up
	maxInbox      = 8192
)

// replica runs Raft for one Group under one id. Whoever holds turning owns the Raft
// node; the log store and the apply loop work beside it and answer through the inbox.
type replica struct {
	id        replicaID
	group     *Group
	host      *Host
	inbox     *mailbox[*pb.Message]
	chores    *mailbox[func()]
	committed *mailbox[*pb.Message]
	applyDue  signal
	applying  sync.Mutex
	appending atomic.Int32 // writes queued in the log store
	stopping  chan struct{}
	running   sync.WaitGroup
	receiving incomingSnapshot

	due atomic.Bool // it is on the host's list

	turning    sync.Mutex // guards the rest
	stopped    bool
	hint       nodeID // the host's favourite, as last seen
	raft       *raft.RawNode
	status     status
	born, now  int64
	unvouched  int                         // the ticks that Raft's clock has had since the leader was last heard
	changes    uint64                      // of members, that Raft has been told of
	lastChange struct{ number, by uint64 } // see handOver
	restored   uint64                      // the index of the last snapshot
	swamped    bool                        // too much is committed and not applied, so it takes no more
	served     uint64                      // the last term in which it was ready to lead
	breaks     uint64                      // of the connection to the leader, as of the last tick
	staged     *stagedSnapshot
	outbox     *outbox

	lateCommits [lateTicks]uint64 // as of the last ticks, the oldest first

	freeze      *freeze
	parked      []*pb.Message // proposals that wait; see park
	parkedBytes int64
}

// attach makes g take part in Raft as id, with the log and state that it has.
func (g *Group) attach(id replicaID) {
	g.detach()
	r := &replica{
		id: id, group: g, host: g.host, stopping: make(chan struct{}),
		inbox: new(mailbox[*pb.Message]), chores: &mailbox[func()]{ready: g.wake},
		committed: new(mailbox[*pb.Message]), applyDue: newSignal(), outbox: newOutbox(!g.spec.Everywhere),
		born: g.host.now(), now: g.host.now(), changes: g.position().Members.Changes,
	}
	r.raft = must(raft.NewRawNode(&raft.Config{
		ID:                        uint64(id),
		ElectionTick:              electionTicks,
		HeartbeatTick:             1,
		Storage:                   g.log,
		Applied:                   g.Applied(),
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             1 << 20,
		MaxCommittedSizePerReady:  maxBatchBytes,
		MaxUncommittedEntriesSize: 2 * maxProposedBytes,
		MaxInflightMsgs:           512,
		MaxInflightBytes:          16 << 20,
		CheckQuorum:               true,
		PreVote:                   true,
		StepDownOnRemoval:         true,
		Logger:                    libraryLogger{g.host.logger.With("group", g.ID())},
	}))
	r.publish()
	r.campaignEarly()
	g.replica.Store(r)
	g.wake.raise()
	r.running.Go(r.loop)
	r.running.Go(r.applyLoop)
}

func (r *replica) stop() {
	close(r.stopping)
	r.running.Wait()
	r.receiving.close()
	r.host.log.write(logWrite{})
}

// do runs fn in the loop, and reports false if the replica stopped first.
func (r *replica) do(fn func()) bool {
	done := make(chan struct{})
	r.chores.put(func() { fn(); close(done) })
	select {
	case <-done:
		return true
	case <-r.stopping:
		return false
	}
}

// inLoop is do, on whichever replica g has.
func (g *Group) inLoop(fn func(*replica)) bool {
	r := g.replica.Load()
	return r != nil && r.do(func() { fn(r) })
}

// drain acts on all that Raft has ready.
func (r *replica) drain() {
	for r.raft.HasReady() {
		r.handle(r.raft.Ready())
	}
}

func (r *replica) step(m *pb.Message) {
	switch {
	case r.swamped && len(m.GetEntries()) > 0 && m.GetType() == pb.MsgApp, r.park(m), m.GetType() == pb.MsgTimeoutNow && r.host.stopping.Load():
		return
	case m.GetType() == pb.MsgStorageApplyResp:
		for _, e := range m.GetEntries() {
			if change := confChange(e); change != nil && e.GetIndex() > r.restored {
				r.raft.ApplyConfChange(change)
				r.changes++
				r.host.changed.raise()
			}
		}
		if term, ok := r.group.Leading(); ok && term != r.served {
			r.served = term
			r.group.askAgain()
		}
	case r.status.leads() && m.GetType() == pb.MsgProp:
		r.outbox.to(replicaID(m.GetFrom())).proposed = true
	case m.GetType() == pb.MsgAppResp && !m.GetReject() && m.GetTerm() == r.status.Term:
		if from := replicaID(m.GetFrom()); from != r.id && r.group.position().Members.votes(from) {
			if r.outbox.stored(from, m.GetIndex()) {
				r.host.favourite.Store(uint64(from.node()))
			}
		}
	}
	_ = r.raft.Step(m) // what Raft refuses counts as lost
	if kind := m.GetType(); kind == pb.MsgVote || kind == pb.MsgPreVote {
		r.contest(m)
	}
}

// submit hands Raft the waiting proposals. A leader holds proposals
// while its last batch is syncing: they could not be synced sooner, and so they
// share their messages too.
func (r *replica) submit() {
	if passes := r.group.spec.Passes; passes != nil && r.frozen() && !r.swamped {
		r.group.proposals.sendAhead(passes, r.propose)
	}
	if r.status.Lead == 0 || r.holding() {
		r.group.proposals.send(0, func([]*proposal) bool { return false })
		return
	}
	parked := r.parked
	r.parked, r.parkedBytes = nil, 0
	for _, m := range parked {
		r.step(m) // which may park it again
	}
	deadline := r.now + forwardTicks
	if r.status.leads() {
		deadline = 0
		if r.appending.Load() > 0 {
			return
		}
	}
	if r.group.proposals.send(deadline, r.propose) {
		r.group.wake.raise()
	}
}

// propose joins a leader's entries in borrowed memory, since Raft then copies them. A follower's it keeps, to forward.
func (r *replica) propose(batch []*proposal) bool {
	var joined []byte
	if r.raft.BasicStatus().RaftState == raft.StateLeader {
		buffer := buffers.Get().(*[]byte)
		joined = (*buffer)[:0]
		defer func() {
			if cap(joined) <= maxSpareBytes {
				*buffer = joined
			}
			buffers.Put(buffer)
		}()
	}
	entries := make([]*pb.Entry, len(batch))
	for i, p := range batch {
		start := len(joined)
		joined = p.appendEntry(joined)
		entries[i] = &pb.Entry{Data: slices.Clip(joined[start:])}
	}
	return r.raft.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(uint64(r.id)), Entries: entries}) == nil
}

// handle publishes first: reads rely on a status that is never behind what the
// replica has told anyone.
func (r *replica) handle(ready raft.Ready) {
	if ready.SoftState != nil || !raft.IsEmptyHardState(ready.HardState) {
		r.publish()
	}
	for _, m := range ready.Messages {
		switch m.GetType() {
		case pb.MsgStorageAppend:
			r.persist(m)
		case pb.MsgStorageApply:
			r.toApply(m)
		case pb.MsgSnap:
			go r.sendSnapshot(m)
		default:
			if m.GetType() != pb.MsgVote || !r.belowFloor(m) {
				r.outbox.put(m, r.group.position().Members)
			}
		}
	}
}

// persist stores what m holds, and only then releases its responses. A new
// commit index alone is not worth a write; it goes along with the next one.
func (r *replica) persist(m *pb.Message) {
	log := r.group.log
	before := log.hard
	if m.Term != nil {
		log.hard = hardState{m.GetTerm(), m.GetVote(), m.GetCommit()}
	}
	if !raft.IsEmptySnap(m.GetSnapshot()) {
		r.install()
	}
	durable := func() {
		r.appending.Add(-1)
		var own []*pb.Message
		for responses := m.GetResponses(); len(responses) > 0; {
			to, n := responses[0].GetTo(), 1
			for n < len(responses) && responses[n].GetTo() == to {
				n++
			}
			if to == uint64(r.id) {
				own = append(own, responses[:n]...)
			} else {
				r.send(replicaID(to), responses[:n])
			}
			responses = responses[n:]
		}
		r.post(own...)
	}
	switch {
	case len(m.GetEntries()) > 0 || log.hard.Term != before.Term || log.hard.Vote != before.Vote:
		r.appending.Add(1)
		log.append(m.GetEntries(), durable)
	case len(m.GetResponses()) == 0:
	case r.appending.Add(1) == 1:
		durable()
		if r.inbox.len() > 0 { // it has answered itself
			r.group.wake.raise()
		}
	default:
		r.host.log.queue.add(logWrite{durable: durable})
	}
}

func (r *replica) publish() {
	s, before := r.raft.BasicStatus(), r.status
	r.status = status{Group: r.group.ID(), Replica: r.id, Term: s.GetTerm(), Lead: replicaID(s.Lead), Commit: s.GetCommit()}
	r.status.Frozen = r.frozen()
	r.group.status.Store(new(r.status))
	if r.status.Frozen != before.Frozen {
		r.host.news.raise()
	}
	if r.status.Term == before.Term && r.status.Lead == before.Lead {
		return
	}
	r.outbox.favourite, r.outbox.furthest = 0, 0
	r.group.proposals.hurry(r.now + settleTicks)
	r.group.askAgain()
	r.host.observe(r.status)
	if r.status.leads() || before.leads() {
		r.host.logger.Info("leadership changed", "group", r.group.ID(), "term", r.status.Term, "leading", r.status.leads())
		r.host.news.raise()
	}
}
