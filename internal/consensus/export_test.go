package consensus

import "time"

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
