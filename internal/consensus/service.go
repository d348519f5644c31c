package consensus

import (
	"context"
	"errors"
	"sync"
	"time"
)

// A timer that stands for "they had their chance" must not run while nobody could commit. So every node
// notes when each group has been in service: its leader was being heard, and no backup held it.

const (
	// longestTick tells a node that is busy from one that was paused, and so saw nothing.
	longestTick = time.Second
	keptSpells  = 32
)

type service struct {
	mu     sync.Mutex
	spells map[GroupID][]spell // the latest last
	frozen time.Time           // when a backup was last seen to hold any group
}

type spell struct{ from, to time.Time }

// leadersWord returns what a group's leader has just said of it, or the zero status.
func (h *Host) leadersWord(id GroupID) *status {
	return h.peers.statusOf(h.routes[id].Load().leader, id)
}

func (h *Host) noteService() {
	s, now := &h.service, time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.spells == nil {
		s.spells = map[GroupID][]spell{}
	}
	for id := range h.routes {
		switch word, spells := h.leadersWord(id), s.spells[id]; {
		case word.Frozen:
			s.frozen = now
		case !word.leads():
		case len(spells) > 0 && now.Sub(spells[len(spells)-1].to) <= longestTick:
			spells[len(spells)-1].to = now
		default:
			s.spells[id] = append(spells[max(len(spells)-keptSpells, 0):], spell{now, now})
		}
	}
}

// Served returns for how much of the last while this node has seen a group in service.
func (h *Host) Served(id GroupID, while time.Duration) (served time.Duration) {
	h.service.mu.Lock()
	defer h.service.mu.Unlock()
	for _, s := range h.service.spells[id] {
		served += max(min(time.Since(s.from), while)-time.Since(s.to), 0)
	}
	return served
}

// FrozenWithin reports whether a backup has held the cluster during the last while.
func (h *Host) FrozenWithin(while time.Duration) bool {
	h.service.mu.Lock()
	defer h.service.mu.Unlock()
	return !h.service.frozen.IsZero() && time.Since(h.service.frozen) < while
}

// WithTimeout is context.WithTimeout for a call that commits. It ends only after a whole
// limit with no backup in it: a command that is given up during one would still be applied at the thaw.
func (h *Host) WithTimeout(parent context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	ending, end := context.WithCancelCause(parent)
	var expire func()
	expire = func() {
		if ending.Err() == nil && h.FrozenWithin(limit) {
			time.AfterFunc(limit, expire)
		} else {
			end(context.DeadlineExceeded)
		}
	}
	timer := time.AfterFunc(limit, expire)
	return patient{parent, ending}, func() {
		timer.Stop()
		end(nil)
	}
}

// patient is a context that can exceed a deadline without having one. It has its parent's values, so that its own children ask it for the error.
type patient struct {
	context.Context
	ending context.Context
}

func (p patient) Done() <-chan struct{} { return p.ending.Done() }

func (p patient) Err() error {
	err := p.ending.Err()
	if err != nil && errors.Is(context.Cause(p.ending), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return err
}

// AfterFunc saves each child a goroutine.
func (p patient) AfterFunc(f func()) (stop func() bool) { return context.AfterFunc(p.ending, f) }
