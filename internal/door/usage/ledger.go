// Package usage counts what each branch asks of one node's doors, and logs slow requests.
//
// Counts go by handle, so they last through a reset or a rebase. They are only in memory: a request costs no write,
// and whoever sums the nodes' shares must say when one has been lost. An account has a bounded size, is opened by
// the first request, and goes with its handle.
//
// A nil Ledger, Account or Request counts nothing, so that a door can run without one.
package usage

import (
	"sync"
	"time"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

// Door is a kind of door.
type Door uint8

// The doors.
const (
	SQL Door = iota
	Files
	Objects
	doors
)

func (d Door) String() string { return [doors]string{"sql", "files", "objects"}[d] }

// Ledger holds one node's accounts.
type Ledger struct {
	Node   string
	NameOf func(handle branch.ID) string
	Slow   time.Duration // a request that takes this long is logged

	accounts sync.Map // branch.ID → *Account
	log      ration
	stirred  stirred
}

// Of returns a handle's account.
func (l *Ledger) Of(handle branch.ID) *Account {
	if l == nil {
		return nil
	}
	a, ok := l.accounts.Load(handle)
	if !ok {
		a, _ = l.accounts.LoadOrStore(handle, &Account{ledger: l, handle: handle})
	}
	return a.(*Account)
}

// Trim closes the accounts of the handles that have been discarded.
func (l *Ledger) Trim(live func(handle branch.ID) bool) {
	for handle := range l.accounts.Range {
		if !live(handle.(branch.ID)) {
			l.accounts.Delete(handle)
		}
	}
}

// Read returns this node's share of each of the handles that has used it.
func (l *Ledger) Read(handles []branch.ID) map[branch.ID]api.Consumption {
	shares := map[branch.ID]api.Consumption{}
	for _, handle := range handles {
		if a, ok := l.accounts.Load(handle); ok {
			shares[handle] = a.(*Account).describe()
		}
	}
	return shares
}

// Scores returns every handle's score, but for those of zero.
func (l *Ledger) Scores(by Order) map[branch.ID]float64 {
	scores := map[branch.ID]float64{}
	var used api.Consumption
	for handle, a := range l.accounts.Range {
		used, _ = a.(*Account).read()
		if score := by(&used); score > 0 {
			scores[handle.(branch.ID)] = score
		}
	}
	return scores
}

// An instant is a reading of the monotonic clock, which costs half of what time.Now does. Zero is never.
type instant = time.Duration

var epoch = time.Now()

func now() instant { return time.Since(epoch) + 1 }
