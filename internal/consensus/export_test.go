package consensus

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"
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
	check(h.state.db.Flush())
	return must(h.state.db.EstimateDiskUsage(nil, []byte{0xff}))
}

// FormMark begins the stored forms that are not values.
const FormMark = formMark
