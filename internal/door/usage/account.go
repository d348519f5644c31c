package usage

import (
	"cmp"
	"slices"
	"sync"
	"time"
	"unique"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

const (
	// maxCodes bounds the codes that one account tells apart. Further ones are counted by door and kind alone.
	maxCodes  = 16
	otherCode = "other"
	// maxRunning bounds the requests in progress that are described.
	maxRunning = 8
)

// Account is one handle's use of one node.
type Account struct {
	ledger *Ledger
	handle branch.ID

	mu          sync.Mutex // also guards its Requests
	doors       [doors]tally
	logins      int64
	connections int
	locked      time.Duration
	lastUsed    instant
	refusals    []refusals
	running     []*Request

	stirred      bool // see Ledger.Pulse
	queuedLately time.Duration
}

// tally has the times of requests that have ended.
type tally struct {
	requests, in, out     int64
	took, queued, longest time.Duration
}

type refusals struct {
	of    unique.Handle[api.Refusal] // with no Count, so that all accounts share it
	count int64
}

// Connect counts a login, and its connection until leave is called.
func (a *Account) Connect() (leave func()) {
	if a == nil {
		return func() {}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.logins++
	a.connections++
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.connections--
	}
}

// refuse needs the lock.
func (a *Account) refuse(refusal api.Refusal) { a.refuseTimes(refusal, 1) }

func (a *Account) refuseTimes(refusal api.Refusal, count int64) {
	of := unique.Make(refusal)
	switch i := slices.IndexFunc(a.refusals, func(r refusals) bool { return r.of == of }); {
	case i >= 0:
		a.refusals[i].count += count
	case len(a.refusals) < maxCodes || refusal.Code == otherCode:
		a.refusals = append(a.refusals, refusals{of, count})
	default:
		refusal.Code = otherCode
		a.refuseTimes(refusal, count)
	}
}

// read returns the counts as they would be if every request ended now, and the subject of each of Running.
func (a *Account) read() (used api.Consumption, subjects []Subject) {
	a.mu.Lock()
	defer a.mu.Unlock()
	at, tallies, lastUsed := now(), a.doors, a.lastUsed
	running := slices.Clone(a.running)
	slices.SortFunc(running, func(x, y *Request) int { return cmp.Compare(x.began, y.began) })
	for i, r := range running {
		tallies[r.door].add(r, at)
		lastUsed = at
		if i >= maxRunning {
			continue
		}
		shown := api.RunningRequest{Node: a.ledger.Node, Door: r.door.String(), Seconds: (at - r.began).Seconds(), WaitsFor: r.waitsFor}
		if r.queues > 0 {
			shown.WaitsFor = "queue"
		}
		used.Running, subjects = append(used.Running, shown), append(subjects, r.subject)
	}
	used.SQL, used.Files, used.Objects = tallies[SQL].describe(), tallies[Files].describe(), tallies[Objects].describe()
	used.Connections, used.Logins, used.LockSeconds = a.connections, a.logins, a.locked.Seconds()
	if lastUsed != 0 {
		used.LastUsed = time.Now().Add(lastUsed - at)
	}
	for _, r := range a.refusals {
		refusal := r.of.Value()
		refusal.Count = r.count
		used.Refusals = append(used.Refusals, refusal)
	}
	return used, subjects
}

// describe asks the subjects outside the lock, since they take locks of their own.
func (a *Account) describe() api.Consumption {
	used, subjects := a.read()
	for i, subject := range subjects {
		used.Running[i].What, used.Running[i].ServerPID = subject.Describe()
	}
	return used
}

func (t *tally) add(r *Request, end instant) {
	t.took += end - r.began
	t.queued += r.queuedUntil(end)
	t.longest = max(t.longest, end-r.began)
}

func (t *tally) describe() api.DoorUsage {
	return api.DoorUsage{
		Requests: t.requests, BytesIn: t.in, BytesOut: t.out,
		Seconds: t.took.Seconds(), QueuedSeconds: t.queued.Seconds(), LongestSeconds: t.longest.Seconds(),
	}
}
