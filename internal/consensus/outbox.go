package consensus

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// holdFor is the longest that a commit waits for a slow favourite, or that a
// copy of an Everywhere group is kept behind.
const holdFor = 20 * time.Millisecond

// Each crowd of learners adds holdFor to their wait, which bounds what the leader sends them a second.
const crowd = 12

// outbox decides when a replica's messages leave. To Raft it is a slow network, no more.
//
// A leader sends everything at once to copies on which a caller waits. Otherwise
// news of a commit goes with the next entries, and entries go at once only to
// voters. In a thrifty group they go at once to one voter, the favourite, since
// a commit needs no more. The rest get batches, which cost one message and one
// sync each: at every tick, and as soon as the favourite is late.
type outbox struct {
	thrifty   bool
	favourite replicaID // the voter that was first to store furthest; 0 for none
	furthest  uint64
	queues    map[replicaID]*queue
	alarm     *time.Timer
	armed     bool
	armedAt   uint64 // the log's last index then
	overdue   bool
}

type queue struct {
	messages []*pb.Message
	urgent   bool
	proposed bool      // it has sent a proposal in this turn of the loop
	awaits   uint64    // the index that it needs to see committed for that
	keen     time.Time // until then its caller may be waiting for what its proposal sets off
}

func newOutbox(thrifty bool) *outbox {
	o := &outbox{thrifty: thrifty, queues: map[replicaID]*queue{}, alarm: time.NewTimer(holdFor)}
	o.alarm.Stop()
	return o
}

// stored notes that a voter has the log up to index, and reports whether that made it the favourite.
func (o *outbox) stored(by replicaID, index uint64) (chosen bool) {
	if o.thrifty && index > o.furthest {
		chosen = by != o.favourite
		o.favourite, o.furthest = by, index
	}
	return chosen
}

// rang acts on the alarm.
func (o *outbox) rang(commit uint64) {
	o.armed, o.overdue = false, o.overdue || !o.thrifty || commit < o.armedAt
}

func (o *outbox) needs(id replicaID, now members) bool {
	return now.votes(id) && (id == o.favourite || len(now.Voters) != 3 || !now.votes(o.favourite))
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
	if len(m.Entries) > 0 && o.needs(to, now) || entriesSize(m.Entries) > maxHeldBytes {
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
		q.urgent, q.proposed = false, false
		if len(q.messages) > 0 {
			holding = true
		} else if !waiting {
			delete(o.queues, to)
		}
	}
	o.overdue = false
	if holding && !o.armed && (!o.thrifty || commit < last) {
		o.armed, o.armedAt = true, last
		o.alarm.Reset(holdFor * time.Duration(1+len(o.queues)/crowd))
	}
}
