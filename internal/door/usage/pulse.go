package usage

import (
	"slices"
	"sync"
	"time"
)

// stirred lists the accounts that have ended a request since the last Pulse, so that idle ones cost nothing.
type stirred struct {
	mu       sync.Mutex
	accounts []*Account
}

// stir needs the account's lock.
func (a *Account) stir(queued time.Duration) {
	if s := &a.ledger.stirred; !a.stirred {
		s.mu.Lock()
		s.accounts = append(s.accounts, a)
		s.mu.Unlock()
	}
	a.stirred = true
	a.queuedLately += queued
}

// Pulse returns the number of branches that have ended a request since it was last called, and
// the time that the median one's spent in Tine's queues. So a few greedy branches do not count.
func (l *Ledger) Pulse() (branches int, queued time.Duration) {
	l.stirred.mu.Lock()
	accounts := l.stirred.accounts
	l.stirred.accounts = nil
	l.stirred.mu.Unlock()
	if len(accounts) == 0 {
		return 0, 0
	}
	times := make([]time.Duration, len(accounts))
	for i, a := range accounts {
		a.mu.Lock()
		times[i] = a.queuedLately
		a.stirred, a.queuedLately = false, 0
		a.mu.Unlock()
	}
	slices.Sort(times)
	return len(times), times[len(times)/2]
}
