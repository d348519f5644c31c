package consensus

import (
	"crypto/rand"
	"sync"
)

// readRound is one ReadIndex request, shared by every Barrier that came before
// it was first sent. It may be sent again: any answer is from after they came.
type readRound struct {
	id    [12]byte
	done  chan struct{}
	index uint64
}

// reads keeps one round in flight while the next gathers callers.
type reads struct {
	mu   sync.Mutex
	next *readRound

	// Owned by the running replica.
	flying *readRound
	resend int64 // the tick at which to send it (again)
}

func (rs *reads) join() (round *readRound, first bool) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if first = rs.next == nil; first {
		rs.next = &readRound{done: make(chan struct{})}
		_, _ = rand.Read(rs.next.id[:])
	}
	return rs.next, first
}

// due returns the round to send now, if any.
func (rs *reads) due(now int64) *readRound {
	if rs.flying == nil {
		rs.mu.Lock()
		rs.flying, rs.next, rs.resend = rs.next, nil, now
		rs.mu.Unlock()
	}
	if rs.flying == nil || now < rs.resend {
		return nil
	}
	rs.resend = now + resendTicks
	return rs.flying
}

func (rs *reads) answer(id []byte, index uint64) {
	if round := rs.flying; round != nil && string(id) == string(round.id[:]) {
		round.index, rs.flying = index, nil
		close(round.done)
	}
}
