package consensus

import (
	"cmp"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// tick moves Raft's clock, unless the nodes' beacons show that nothing is amiss.
// So an idle group sends nothing, and a busy one keeps its leader even when its
// own messages are slow.
func (r *replica) tick() {
	r.watchForwarding()
	if r.status.Frozen != r.frozen() {
		r.publish()
	}
	if r.vouched() && r.host.leadersWord(r.group.ID()).Frozen { // so it has parked what it was sent
		r.group.proposals.postpone(r.now, r.now+forwardTicks)
	}
	r.group.proposals.expire(r.now)
	r.group.askAgain()
	if r.freeze != nil && r.now-r.freeze.used > imageTicks {
		r.dropFreeze()
	}
	r.watchFollowers()
	r.swamped = r.group.log.exceeds(r.group.Applied(), r.status.Commit, 4*r.host.config.LogBytes)
	switch {
	case r.status.leads() && r.inStep():
	case !r.status.leads() && r.vouched():
		if r.unvouched > 0 { // restart the election timer
			r.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(uint64(r.status.Lead)), To: new(uint64(r.id)), Term: new(r.status.Term)})
		}
		r.unvouched = 0
	default:
		r.raft.Tick()
		r.unvouched++
		r.campaignEarly()
	}
}

// watchForwarding gives up soon on proposals that a broken connection to the leader may have lost.
func (r *replica) watchForwarding() {
	if r.status.leads() {
		return
	}
	if leader := r.host.peers.notifierOf(r.status.Lead.node()); leader != nil && leader.Breaks() != r.breaks {
		r.breaks = leader.Breaks()
		r.group.proposals.hurry(r.now + settleTicks)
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
		replicating := p.State == tracker.StateReplicate // only a heartbeat ends a probe, and nothing is handed to a follower until then
		ok = replicating && p.Match == r.status.Commit && theirs.Lead == r.id && theirs.Term == r.status.Term && theirs.Commit == r.status.Commit
	})
	return ok
}

// watchFollowers keeps the log that live followers lack from being cut.
func (r *replica) watchFollowers() {
	var needed uint64
	lagging, cramped := false, false
	if r.status.leads() {
		needed = r.status.Commit + 1
		r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
			// A node that has just joined can be sent its snapshot before its first beacon has come.
			if r.host.peers.up(replicaID(id).node()) || p.RecentActive || p.State == tracker.StateSnapshot {
				needed = min(needed, max(p.Next-1, 1), max(p.Match, p.PendingSnapshot)+1)
			}
			lagging = lagging || !r.group.spec.Everywhere && r.lags(p)
			cramped = cramped || r.host.peers.cramped(replicaID(id).node())
		})
	}
	r.group.log.needed.Store(needed)
	r.group.lagging.Store(lagging)
	r.group.cramped.Store(cramped)
	r.lateCommits[copy(r.lateCommits[:], r.lateCommits[1:])] = r.status.Commit
}

// lags reports whether a follower needs a snapshot, or is on its way to needing one.
func (r *replica) lags(p tracker.Progress) bool {
	has := cmp.Or(p.Match, p.Next-1) // a new leader has yet to hear
	return p.State == tracker.StateSnapshot || has+1 < must(r.group.log.MemoryStorage.FirstIndex()) || r.group.log.exceeds(has, r.status.Commit, r.host.config.LogBytes/16)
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

// contest stands for election at once if a rival's cannot succeed with this copy's help, and its own can with the rival's. Left to Raft, both
// would wait out another timeout. Of two candidates only one does so, and it begins with a pre-vote, which disturbs no leader.
func (r *replica) contest(request *pb.Message) {
	s, last := r.raft.BasicStatus(), r.group.log.last
	term, err := r.group.log.Term(last)
	if err != nil || r.host.stopping.Load() {
		return
	}
	ahead := cmp.Or(cmp.Compare(term, request.GetLogTerm()), cmp.Compare(last, request.GetIndex()))
	split := s.RaftState == raft.StateCandidate && request.GetType() == pb.MsgVote && request.GetTerm() == s.GetTerm()
	leaderless := s.RaftState == raft.StatePreCandidate || s.RaftState == raft.StateFollower && r.unvouched >= electionTicks
	if split && cmp.Or(ahead, cmp.Compare(request.GetFrom(), s.ID)) > 0 || leaderless && request.GetType() == pb.MsgPreVote && ahead > 0 {
		_ = r.raft.Campaign()
	}
}
