package mount

import (
	"context"
	"time"

	"github.com/tinedb/tine/internal/filewire"
)

// After a recall a mount goes without a lease for a while, and for longer if it
// had not held it long, so that it does not slow the writers of a busy branch.
const (
	shortestRest = 100 * time.Millisecond
	longestRest  = 10 * time.Second
)

type lease struct {
	id        uint64 // the last granted, until it is recalled
	since     ticket
	granted   time.Time
	recalled  uint64 // no lease up to this one may be used
	rest      time.Duration
	restUntil time.Time
	acquiring bool
	ended     bool
}

// leased reports whether the mount may cache. If not, it sees about a lease.
func (m *fileSystem) leased() bool {
	if term := m.term.Load(); term != nil {
		if term.left() > 0 {
			return true
		}
		m.dropLease()
	}
	if l := &m.lease; !l.acquiring && !l.ended && time.Now().After(l.restUntil) {
		l.acquiring = true
		go m.acquire(m.ctx)
	}
	return false
}

// current reports whether the answer to a question asked at that ticket still stands.
func (m *fileSystem) current(asked ticket) bool { return m.leased() && asked > m.lease.since }

// checkTerm voids a reply that was made before a long pause of the process.
func (m *fileSystem) checkTerm() {
	if term := m.term.Load(); term != nil && term.left() <= 0 {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.leased()
	}
}

// acquire tries once for a lease.
func (m *fileSystem) acquire(ctx context.Context) {
	m.mu.Lock()
	tenancy := m.tenancy
	m.mu.Unlock()
	select {
	case <-tenancy.begun:
	case <-ctx.Done():
	}
	var reply *filewire.AcquireReply
	term := tenancy.term.Load()
	if term != nil && term.left() > 0 {
		// A failure only means going without.
		reply, _ = filewire.Call(context.WithoutCancel(ctx), m.session, filewire.AcquireCall, filewire.LeaseRequest{Holder: tenancy.holder})
	}

	m.mu.Lock()
	defer m.mu.Unlock()
	l := &m.lease
	l.acquiring = false
	switch {
	case reply == nil || reply.Lease <= l.recalled:
		l.restUntil = time.Now().Add(max(l.rest, shortestRest))
	case l.ended || tenancy != m.tenancy:
		go m.release(tenancy.holder, reply.Lease)
	default:
		l.id, l.since, l.granted = reply.Lease, m.tick(), time.Now()
		if !reply.Pristine {
			m.touched = nil
		}
		m.term.Store(term)
	}
}

// dropLease forgets all that the lease covered, here and in the kernel.
func (m *fileSystem) dropLease() {
	if m.term.Load() != nil {
		m.dropListings()
		m.emptyKernel()
		m.term.Store(nil)
	}
}

func (m *fileSystem) recall(holder, id uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	l := &m.lease
	l.recalled = max(l.recalled, id)
	if l.id != 0 && l.id <= id {
		m.dropLease()
		if time.Since(l.granted) > max(l.rest, time.Second) {
			l.rest = 0
		}
		l.id, l.rest = 0, min(max(2*l.rest, shortestRest), longestRest)
		l.restUntil = time.Now().Add(l.rest)
	}
	go func() {
		m.awaitEmptyKernel()
		m.release(holder, id)
	}()
}

// release saves the branch's writers from waiting for the lease to run out.
func (m *fileSystem) release(holder, id uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), longestRest)
	defer cancel()
	_, _ = filewire.Call(ctx, m.session, filewire.ReleaseCall, filewire.LeaseRequest{Holder: holder, Lease: id})
}

// changeHolder disowns a write whose outcome is unknown, so that if it lands
// later it recalls this mount's lease as anyone else's would.
func (m *fileSystem) changeHolder() {
	if m.lease.ended {
		return
	}
	if m.lease.id != 0 {
		go func(holder, id uint64) {
			m.awaitEmptyKernel()
			m.release(holder, id)
		}(m.tenancy.holder, m.lease.id)
	}
	m.host.leave(m.tenancy, m.branch.Branch, false)
	m.tenancy, m.lease.id = m.host.join(m), 0
}
