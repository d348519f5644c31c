// Package beat lets the occasional writes of many writers travel together.
//
// A small write costs a server mostly messages, syncs and wake-ups, which any number of writes can
// share. Writers that think between calls seldom coincide by chance, so on a busy server each waits
// for the next beat. Nobody waits without company, and nobody for more than a small share of their
// time, so a calm server is not slowed at all, and a writer in a hurry only a little.
package beat

import (
	"maps"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/base/fault"
)

// Period is the time between beats, and so the longest wait.
const Period = 16 * time.Millisecond

const (
	// A server is busy once the writer has changed this often within one window or the last.
	window, company = 8 * Period, 8
	// A writer waits for at most one part in share of its time, and may save up for credit.
	share, credit = 8, 2 * time.Second
	// One that runs out is in a hurry, and does not wait at all for so long.
	respite = 6 * time.Second
	// A newcomer does not wait at first, since somebody is waiting for it to start. It is one again after memory.
	welcome, memory = 250 * time.Millisecond, 10 * time.Second
)

// epoch is common to all gates, so that their beats keep their distance, and coincide if that is zero.
var epoch = time.Now()

// Gate decides who waits, and ends their wait.
type Gate struct {
	closing chan struct{}

	mu            sync.Mutex
	rule          rule
	timer         *time.Timer
	armed, closed bool
	party         *party // that waits for the next beat; see party.go
}

// NewGate returns a gate whose beats come phase after those of a gate with none. Until Close, it
// calls open on each beat for which somebody waits.
func NewGate(phase time.Duration, open func()) *Gate {
	g := &Gate{closing: make(chan struct{}), rule: rule{phase: phase}, timer: time.NewTimer(Period)}
	g.timer.Stop()
	go g.run(open)
	return g
}

// Close lets go whoever is waiting, and holds nobody again.
func (g *Gate) Close() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.closed {
		g.closed = true
		close(g.closing)
	}
}

// Hold reports whether the writer's work should wait. The caller has queued that work already, so
// that a later call of open is sure to find it. Writer zero never waits.
func (g *Gate) Hold(writer uint64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.hold(writer)
}

func (g *Gate) hold(writer uint64) bool {
	if writer == 0 {
		return false
	}
	wait := g.rule.wait(time.Since(epoch), writer)
	if fault.Planted("every-shortcut") {
		wait = Period
	}
	if wait == 0 || g.closed {
		return false
	}
	if !g.armed {
		g.armed = true
		g.timer.Reset(wait)
	}
	return true
}

// Busy counts work that may come to Hold, and reports whether the writer has company.
func (g *Gate) Busy(writer uint64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.rule.busy(time.Since(epoch), writer) || fault.Planted("every-shortcut")
}

func (g *Gate) run(open func()) {
	for closed := false; !closed; {
		select {
		case <-g.timer.C:
		case <-g.closing:
		}
		g.mu.Lock()
		awaited, party := g.armed, g.party
		g.armed, g.party, closed = false, nil, g.closed
		g.mu.Unlock()
		if party != nil {
			party.run()
		}
		if awaited {
			open()
		}
	}
}

// rule is a gate's reckoning, with times counted from the epoch.
type rule struct {
	phase          time.Duration
	last           uint64 // writer
	window         time.Duration
	changes, prior int // of writer, in that window and in the one before
	accounts       map[uint64]account
	pruned         time.Duration
}

type account struct {
	exempt time.Duration // until then it does not wait
	paid   time.Duration // when the writer will have made up for its waits
}

// wait returns the time until the next beat, or zero if the writer should go at once.
func (r *rule) wait(now time.Duration, writer uint64) (wait time.Duration) {
	if !r.busy(now, writer) {
		return 0
	}
	if now-r.pruned > memory {
		maps.DeleteFunc(r.accounts, func(_ uint64, a account) bool { return a.paid < now-memory })
		r.pruned = now
	}
	a, known := r.accounts[writer]
	a.paid = max(a.paid, now)
	if !known {
		a.exempt = now + welcome
	}
	next := Period - (now+Period-r.phase)%Period
	switch {
	case now < a.exempt:
	case a.paid+share*next > now+credit:
		a.exempt = now + respite
	default:
		wait, a.paid = next, a.paid+share*next
	}
	if r.accounts == nil {
		r.accounts = map[uint64]account{}
	}
	r.accounts[writer] = a
	return wait
}

// busy counts a write, and reports whether it has company.
func (r *rule) busy(now time.Duration, writer uint64) bool {
	if at := now / window; at != r.window {
		if at != r.window+1 {
			r.changes = 0
		}
		r.window, r.prior, r.changes = at, r.changes, 0
	}
	if writer != r.last {
		r.last = writer
		r.changes++
	}
	return max(r.changes, r.prior) >= company
}
