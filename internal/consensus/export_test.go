package consensus

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"
)

// LogLength returns the number of entries that g holds in memory.
func LogLength(g *Group) uint64 {
	return must(g.log.LastIndex()) + 1 - must(g.log.MemoryStorage.FirstIndex())
}

// Swamped reports whether g has stopped taking entries. A copy that fell behind its
// leader's log first has stopped too: its loop waits for the machine, to load a snapshot.
func Swamped(g *Group) bool {
	answer := make(chan bool, 1)
	go g.inLoop(func(r *replica) { answer <- r.swamped })
	select {
	case swamped := <-answer:
		return swamped
	case <-time.After(20 * time.Second):
		return true
	}
}

// NeverStopped makes a witness take h for the process that it last heard under h's id, as if h's memory had come back with its disk.
func NeverStopped(h, witness *Host) {
	w, id := &witness.witness, h.identity.Load().ID
	w.mu.Lock()
	defer w.mu.Unlock()
	w.marks[id] = mark{Boot: h.boot, Writes: w.marks[id].Writes}
}

// Sweep ends the journal's present file, and frees all that it can. The host must write too little to sweep by itself.
func Sweep(ctx context.Context, h *Host) {
	ended := make(chan []journalFile)
	h.log.queue.put(logWrite{shown: true, fill: func(b *pebble.Batch) { setRecord(b, 0, tagJournal, 0) }, durable: func() { ended <- h.log.journal.end() }})
	h.log.retire(<-ended)
	h.state.sweep(ctx, h.log, 0)
}

// BulkBytes returns the disk that the journal's finished files take.
func BulkBytes(h *Host) (sum int64) {
	for _, size := range h.state.bulk.adopted() {
		sum += size
	}
	return sum
}

// StateBytes returns the disk that all groups' Pebble takes.
func StateBytes(h *Host) uint64 {
	h.state.flush()
	return must(h.state.db.EstimateDiskUsage(nil, []byte{0xff})) + must(h.state.apart.EstimateDiskUsage(nil, []byte{0xff}))
}

// CutAheadOfTheLog does what compaction does if it comes between a snapshot's state and the restart of the log.
func CutAheadOfTheLog(g *Group) {
	g.host.copying.Lock()
	defer g.host.copying.Unlock()
	g.log.cut(g.Applied()+1000, 0, 0)
}

// FormMark begins the stored forms that are not values.
const FormMark = formMark

// GroupsByStore returns the groups of which the first store has a state, and those of which the second does.
func GroupsByStore(h *Host) (groups [2][]GroupID) {
	for i, db := range []*pebble.DB{h.state.db, h.state.apart} {
		for _, id := range h.GroupIDs() {
			if getRecord[position](db, id, tagPosition).Index != 0 {
				groups[i] = append(groups[i], id)
			}
		}
	}
	return groups
}

// MissMessagesIfIdle tells an idle leader that a message to each follower was lost.
func MissMessagesIfIdle(g *Group) (idle bool) {
	g.inLoop(func(r *replica) {
		idle = r.inStep()
		for _, id := range g.position().Members.Voters {
			if idle && id != r.id {
				r.raft.ReportUnreachable(uint64(id))
			}
		}
	})
	return idle
}

// StandTogether makes each copy a candidate in a new term before it can hear of the others.
func StandTogether(copies ...*Group) {
	if len(copies) > 0 {
		copies[0].inLoop(func(r *replica) {
			r.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(uint64(1)), Term: new(r.status.Term + 1)})
			r.step(&pb.Message{Type: pb.MsgTimeoutNow.Enum()})
			StandTogether(copies[1:]...)
		})
	}
}

// GiveUpLeader brings a follower to where it would grant a pre-vote. If it stands, it also asks for them.
func GiveUpLeader(g *Group, stands bool) {
	g.inLoop(func(r *replica) {
		r.unvouched = electionTicks
		_ = r.raft.ForgetLeader()
		if stands {
			_ = r.raft.Campaign()
		}
	})
}
