package usage

import (
	"time"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

// ReadAll returns the counts of every account, on a node whose doors have closed.
func (l *Ledger) ReadAll() map[branch.ID]api.Consumption {
	shares := map[branch.ID]api.Consumption{}
	for handle, a := range l.accounts.Range {
		a.(*Account).cutShort()
		shares[handle.(branch.ID)], _ = a.(*Account).read()
	}
	return shares
}

// cutShort counts the requests that will get no answer, but for the file door's, which their clients repeat elsewhere.
func (a *Account) cutShort() {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, r := range a.running {
		if r.door != Files {
			a.refuse(api.Refusal{Door: r.door.String(), Kind: api.RefusalFailure, Code: "stopped"})
		}
	}
}

// Inherit adds what ReadAll gave on a node that has stopped. Its connections and requests have ended with it.
func (l *Ledger) Inherit(shares map[branch.ID]api.Consumption) {
	for handle, share := range shares {
		l.Of(handle).inherit(share)
	}
}

func (a *Account) inherit(share api.Consumption) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for door, used := range [doors]api.DoorUsage{SQL: share.SQL, Files: share.Files, Objects: share.Objects} {
		t := &a.doors[door]
		t.requests, t.in, t.out = t.requests+used.Requests, t.in+used.BytesIn, t.out+used.BytesOut
		t.took, t.queued, t.longest = t.took+duration(used.Seconds), t.queued+duration(used.QueuedSeconds), max(t.longest, duration(used.LongestSeconds))
	}
	a.logins += share.Logins
	a.locked += duration(share.LockSeconds)
	if used := now() - time.Since(share.LastUsed); !share.LastUsed.IsZero() && (a.lastUsed == 0 || used > a.lastUsed) {
		a.lastUsed = used
	}
	for _, refusal := range share.Refusals {
		count := refusal.Count
		refusal.Count = 0
		a.refuseTimes(refusal, count)
	}
}

func duration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
