package consensus

import (
	"maps"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// stamp says who sent a message, and how many writes its log store had made.
type stamp struct {
	Cluster uint64
	Node    nodeID
	Boot    uint64 // random for each start of the process
	Started uint64 // writes found on the disk at that start
	Writes  uint64 // durable writes, now
}

// mark is the highest count of writes that has been heard from a node.
type mark struct {
	Boot   uint64 `cbor:"1,keyasint"`
	Writes uint64 `cbor:"2,keyasint"`
}

// witness remembers how far the other nodes' disks have got. Every vote and
// acknowledgement is stamped with a count that includes it, and a count is
// stamped only once it is durable. So a node that starts below its mark has
// lost writes, and a node that has lost a promise starts below the mark of
// everyone who relied on it.
//
// A machine that is put back with its memory does not start. So Raft's messages
// also tell each node its own mark, and one that is behind that mark leaves.
type witness struct {
	rewound atomic.Bool // this node is such a one

	mu    sync.Mutex
	marks map[nodeID]mark
	dirty bool
}

func (w *witness) load(log *logStore) {
	w.marks = map[nodeID]mark{}
	maps.Copy(w.marks, getRecord[map[nodeID]mark](log.db, 0, tagMarks))
}

// accept notes s, unless its disk has gone back in time. Such a node stays
// refused however much it writes afterwards.
func (w *witness) accept(s stamp) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	known := w.marks[s.Node]
	if s.Boot != known.Boot && s.Started < known.Writes {
		return false
	}
	if s.Writes > known.Writes {
		w.marks[s.Node], w.dirty = mark{s.Boot, s.Writes}, true
	}
	return true
}

func (w *witness) markOf(node nodeID) mark {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.marks[node]
}

// keepsUpWith reports whether this node still has all the writes that another has heard it make.
func (h *Host) keepsUpWith(heard mark) bool {
	if heard.Boot == h.boot && heard.Writes > h.log.writes.Load() {
		h.witness.rewound.Store(true)
	}
	return !h.witness.rewound.Load()
}

func (w *witness) save(log *logStore) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.dirty {
		w.dirty = false
		log.queue.put(logWrite{lazy: true, fill: func(b *pebble.Batch) {
			w.mu.Lock()
			defer w.mu.Unlock()
			setRecord(b, 0, tagMarks, w.marks)
		}})
	}
}

func (h *Host) stamp() stamp {
	me := h.identity.Load()
	return stamp{me.cluster(), me.ID, h.boot, h.startWrites, h.log.writes.Load()}
}

// trusts reports whether Raft may hear from the sender.
func (h *Host) trusts(s stamp) bool {
	_, retired := h.registry().Retired[s.Node]
	return h.admitted.Load() && !h.witness.rewound.Load() && s.Cluster == h.identity.Load().cluster() && !retired && h.witness.accept(s)
}
