package consensus

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// holdFor is the longest that a copy which nobody waits for is kept behind.
const holdFor = 20 * time.Millisecond

// outbox decides when a replica's messages leave. A leader sends entries at once
// to voters, and everything at once to copies on which a caller waits. Learners
// get theirs in batches, which cost one message and one fsync each, and news of a
// commit goes with the next entries. To Raft this is a slow network, no more.
type outbox struct {
	queues  map[replicaID]*queue
	alarm   *time.Timer
	armed   bool
	overdue bool // the alarm has rung
}

type queue struct {
	messages []*pb.Message
	urgent   bool
	proposed bool      // it has sent a proposal in this turn of the loop
	awaits   uint64    // the index that it needs to see committed for that
	keen     time.Time // until then its caller may be waiting for what its proposal sets off
}

func newOutbox() *outbox {
	o := &outbox{queues: map[replicaID]*queue{}, alarm: time.NewTimer(holdFor)}
	o.alarm.Stop()
	return o
}

func (o *outbox) to(id replicaID) *queue {
	if o.queues[id] == nil {
		o.queues[id] = new(queue)
	}
	return o.queues[id]
}

func (o *outbox) hasten(id replicaID) { o.to(id).urgent = true }

// put queues m, as part of the last message if it only continues that.
func (o *outbox) put(m *pb.Message, now members) {
	to := replicaID(m.GetTo())
	q := o.to(to)
	if m.GetType() != pb.MsgApp {
		q.messages, q.urgent = append(q.messages, m), true
		return
	}
	if len(m.Entries) > 0 && now.votes(to) || entriesSize(m.Entries) > maxHeldBytes {
		q.urgent = true
	}
	if n := len(q.messages); n > 0 && continues(q.messages[n-1], m) {
		last := q.messages[n-1]
		last.Entries, last.Commit = append(last.Entries, m.Entries...), m.Commit
		q.urgent = q.urgent || len(last.Entries) > maxHeldEntries
		return
	}
	m.Entries = slices.Clip(m.Entries) // they are Raft's, and must not be appended to in place
	q.messages = append(q.messages, m)
}

// A batch this large is worth its fsync already.
const maxHeldEntries, maxHeldBytes = 128, 64 << 10

func continues(last, m *pb.Message) bool {
	return last.GetType() == pb.MsgApp && last.GetTerm() == m.GetTerm() && last.GetIndex()+uint64(len(last.Entries)) == m.GetIndex() &&
		len(last.Entries) <= maxHeldEntries && entriesSize(last.Entries) <= maxHeldBytes
}

// flush passes on the messages that are due, given the log's last and committed indexes.
func (o *outbox) flush(last, commit uint64, send func(replicaID, []*pb.Message)) {
	holding, now := false, time.Now()
	for to, q := range o.queues {
		if q.proposed {
			q.awaits, q.keen = last, now.Add(holdFor)
		}
		waiting := q.awaits != 0 || now.Before(q.keen)
		if len(q.messages) > 0 && (q.urgent || waiting || o.overdue) {
			send(to, q.messages)
			q.messages = nil
		}
		if commit >= q.awaits {
			q.awaits = 0
		}
		if q.urgent, q.proposed = false, false; len(q.messages) > 0 {
			holding = true
		} else if !waiting {
			delete(o.queues, to)
		}
	}
	if o.overdue {
		o.armed, o.overdue = false, false
	}
	if holding && !o.armed {
		o.armed = true
		o.alarm.Reset(holdFor)
	}
}
