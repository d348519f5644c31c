package consensus

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Time is counted in ticks, and a node that is paused or starved misses them. So
// it does not blame others for its own delays, and no clock can affect safety.
const (
	tickInterval  = 100 * time.Millisecond
	electionTicks = 7  // a leader is given up after one to two times this
	resendTicks   = 3  // before a read is asked for again
	settleTicks   = 3  // for a proposal to be applied after its leader has gone
	forwardTicks  = 50 // for a proposal that was sent to the leader
	eagerTicks    = 10 // after its start, in which the preferred leader calls elections at once
	maxInbox      = 8192
)

// replica runs Raft for one Group under one id. One goroutine owns the Raft
// node; the log store and the apply loop work beside it and answer through the inbox.
type replica struct {
	id        replicaID
	group     *Group
	host      *Host
	inbox     *mailbox[*pb.Message]
	chores    *mailbox[func()]
	committed *mailbox[*pb.Message]
	applying  sync.Mutex
	appending atomic.Int32 // writes queued in the log store
	stopping  chan struct{}
	running   sync.WaitGroup
	receiving incomingSnapshot

	// Owned by the loop.
	raft       *raft.RawNode
	status     status
	born, now  int64
	ticked     bool   // Raft's clock moved in this turn of the loop
	unvouched  bool   // and it has since the leader was last heard
	changes    uint64 // of members, that Raft has been told of
	restored   uint64 // the index of the last snapshot
	lastCommit uint64 // as of the last tick
	staged     *stagedSnapshot
	outbox     []*pb.Message
}

// attach makes g take part in Raft as id, with the log and state that it has.
func (g *Group) attach(id replicaID) {
	g.detach()
	r := &replica{
		id: id, group: g, host: g.host, stopping: make(chan struct{}),
		inbox: &mailbox[*pb.Message]{ready: g.wake}, chores: &mailbox[func()]{ready: g.wake},
		committed: newMailbox[*pb.Message](),
		born:      g.host.now(), now: g.host.now(), changes: g.position().Members.Changes,
	}
	r.raft = must(raft.NewRawNode(&raft.Config{
		ID:                       uint64(id),
		ElectionTick:             electionTicks,
		HeartbeatTick:            1,
		Storage:                  g.log,
		Applied:                  g.Applied(),
		AsyncStorageWrites:       true,
		MaxSizePerMsg:            1 << 20,
		MaxCommittedSizePerReady: maxBatchBytes,
		MaxInflightMsgs:          512,
		MaxInflightBytes:         16 << 20,
		CheckQuorum:              true,
		PreVote:                  true,
		StepDownOnRemoval:        true,
		Logger:                   libraryLogger{g.host.logger.With("group", g.ID())},
	}))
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

func (r *replica) loop() {
	for {
		select {
		case <-r.stopping:
			return
		case <-r.group.wake:
		}
		for _, m := range r.inbox.take() {
			r.step(m)
		}
		for _, chore := range r.chores.take() {
			chore()
		}
		if now := r.host.now(); now != r.now {
			r.now = now
			r.tick()
		}
		for r.submit(); r.raft.HasReady(); r.submit() {
			r.handle(r.raft.Ready())
		}
		r.host.peers.send(r, r.outbox)
		clear(r.outbox)
		r.outbox, r.ticked = r.outbox[:0], false
	}
}

func (r *replica) step(m *pb.Message) {
	switch m.GetType() {
	case pb.MsgStorageApplyResp:
		for _, e := range m.GetEntries() {
			if change := confChange(e); change != nil && e.GetIndex() > r.restored {
				r.raft.ApplyConfChange(change)
				r.changes++
				r.host.changed.raise()
			}
		}
	case pb.MsgReadIndex:
		if !r.mayRead() {
			return
		}
	default:
	}
	_ = r.raft.Step(m) // what Raft refuses counts as lost
}

// mayRead covers for a sole voter, which Raft lets answer reads before it has
// learnt what was committed ahead of its restart.
func (r *replica) mayRead() bool {
	s := r.raft.BasicStatus()
	if s.RaftState != raft.StateLeader {
		return s.Lead != raft.None
	}

	return r.group.position().Term == s.GetTerm()
}

// submit hands Raft the waiting reads and proposals. A leader holds proposals
// while its last batch is syncing: they could not be synced sooner, and so they
// share their messages too.
func (r *replica) submit() {
	if r.status.Lead == 0 {
		r.group.proposals.send(0, func([][]byte) bool { return false })
		return
	}
	if _, leading := r.group.Leading(); leading || !r.status.leads() {
		if round := r.group.reads.due(r.now); round != nil && r.mayRead() {
			r.raft.ReadIndex(round.id[:])
		}
	}
	deadline := r.now + forwardTicks
	if r.status.leads() {
		if deadline = 0; r.appending.Load() > 0 {
			return
		}
	}
	if r.group.proposals.send(deadline, r.propose) {
		r.group.wake.raise()
	}
}

func (r *replica) propose(commands [][]byte) bool {
	entries := make([]*pb.Entry, len(commands))
	for i, data := range commands {
		entries[i] = &pb.Entry{Data: data}
	}
	return r.raft.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(uint64(r.id)), Entries: entries}) == nil
}

func (r *replica) handle(ready raft.Ready) {
	for _, read := range ready.ReadStates {
		r.group.reads.answer(read.RequestCtx, read.Index)
	}
	for _, m := range ready.Messages {
		switch m.GetType() {
		case pb.MsgStorageAppend:
			r.persist(m)
		case pb.MsgStorageApply:
			r.committed.put(m)
		case pb.MsgSnap:
			go r.sendSnapshot(m)
		case pb.MsgHeartbeat: // those sent for a read are of no use to learners
			if r.ticked || r.group.position().Members.votes(replicaID(m.GetTo())) {
				r.outbox = append(r.outbox, m)
			}
		default:
			r.outbox = append(r.outbox, m)
		}
	}
	if ready.SoftState != nil || !raft.IsEmptyHardState(ready.HardState) || r.status.Replica == 0 {
		r.publish()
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
		r.inbox.put(r.local(m.GetResponses())...)
		r.host.peers.send(r, r.remote(m.GetResponses()))
	}
	switch {
	case len(m.GetEntries()) > 0 || log.hard.Term != before.Term || log.hard.Vote != before.Vote:
		r.appending.Add(1)
		log.append(m.GetEntries(), durable)
	case len(m.GetResponses()) == 0:
	case r.appending.Add(1) == 1:
		durable()
	default:
		r.host.log.queue.put(logWrite{durable: durable})
	}
}

func (r *replica) local(messages []*pb.Message) []*pb.Message {
	return slices.DeleteFunc(slices.Clone(messages), func(m *pb.Message) bool { return m.GetTo() != uint64(r.id) })
}

func (r *replica) remote(messages []*pb.Message) []*pb.Message {
	return slices.DeleteFunc(slices.Clone(messages), func(m *pb.Message) bool { return m.GetTo() == uint64(r.id) })
}

func (r *replica) publish() {
	s, before := r.raft.BasicStatus(), r.status
	r.status = status{Group: r.group.ID(), Replica: r.id, Term: s.GetTerm(), Lead: replicaID(s.Lead), Commit: s.GetCommit()}
	r.group.status.Store(new(r.status))
	if r.status.Term == before.Term && r.status.Lead == before.Lead {
		return
	}
	r.group.proposals.hurry(r.now + settleTicks)
	r.group.reads.resend = r.now
	r.host.observe(r.status)
	if r.status.leads() || before.leads() {
		r.host.logger.Info("leadership changed", "group", r.group.ID(), "term", r.status.Term, "leading", r.status.leads())
		r.host.news.raise()
	}
}

// tick moves Raft's clock, unless the nodes' beacons show that nothing is amiss.
// So an idle group sends nothing, and a busy one keeps its leader even when its
// own messages are slow.
func (r *replica) tick() {
	r.group.proposals.expire(r.now)
	r.watchFollowers()
	switch {
	case r.status.leads() && r.inStep():
	case !r.status.leads() && r.vouched():
		if r.unvouched { // restart the election timer
			r.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(uint64(r.status.Lead)), To: new(uint64(r.id)), Term: new(r.status.Term)})
		}
		r.unvouched = false
	default:
		r.raft.Tick()
		r.ticked, r.unvouched = true, true
		r.campaignEarly()
	}
}

func (r *replica) vouched() bool {
	theirs := r.host.peers.statusOf(r.status.Lead.node(), r.group.ID())
	return theirs.leads() && theirs.Replica == r.status.Lead && theirs.Term == r.status.Term
}

func (r *replica) inStep() bool {
	ok := r.status.Commit == r.group.log.last && r.raft.BasicStatus().LeadTransferee == raft.None
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		node := replicaID(id).node()
		if !ok || node == r.id.node() || p.IsLearner && !r.host.peers.up(node) {
			return
		}
		theirs := r.host.peers.statusOf(node, r.group.ID())
		ok = p.Match == r.status.Commit && theirs.Lead == r.id && theirs.Term == r.status.Term && theirs.Commit == r.status.Commit
	})
	return ok
}

// watchFollowers keeps the log that live followers lack from being cut.
func (r *replica) watchFollowers() {
	var needed uint64
	if r.status.leads() {
		needed = r.status.Commit + 1
		r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
			if r.host.peers.up(replicaID(id).node()) {
				needed = min(needed, max(p.Next-1, 1), max(p.Match, p.PendingSnapshot)+1)
			}
		})
	}
	r.group.log.needed.Store(needed)
	r.lastCommit = r.status.Commit
}

// campaignEarly spares a group that has just started the wait for a timeout.
// Where there is a leader already, the pre-vote fails and disturbs nobody.
func (r *replica) campaignEarly() {
	s := r.raft.BasicStatus()
	if r.now-r.born > eagerTicks || s.Lead != raft.None || s.RaftState == raft.StateCandidate {
		return
	}
	wanted := r.host.registry().Voters[r.group.ID()]
	if len(wanted) > 0 && wanted[0] == r.id.node() && r.group.position().Members.votes(r.id) {
		_ = r.raft.Campaign()
	}
}
