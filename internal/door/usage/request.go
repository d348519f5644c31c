package usage

import (
	"context"
	"time"

	"github.com/tinedb/tine/api"
)

// A Subject says what a request is doing, with none of the user's values, paths or keys. Any goroutine may ask.
type Subject interface {
	Describe() (what string, serverPID uint32)
}

// Op is the Subject of a request that its operation's name describes.
type Op string

// Describe implements Subject.
func (o Op) Describe() (string, uint32) { return string(o), 0 }

// Request times a client's wait for an answer. It can begin again once it has ended, so a connection needs only one.
type Request struct {
	account *Account
	door    Door

	subject  Subject
	began    instant // zero unless it is running
	place    int     // in the account's running
	queues   int     // in which it waits now, since its parts may wait side by side
	queuedAt instant // when the first of those waits began
	queued   time.Duration
	locked   time.Duration
	waitsFor string
}

// Request returns one that has not begun.
func (a *Account) Request(door Door) *Request {
	if a == nil {
		return nil
	}
	return &Request{account: a, door: door}
}

// Start counts and begins a request that came with so many bytes, and puts it in a context for From.
func (a *Account) Start(ctx context.Context, door Door, subject Subject, bytes int) (context.Context, *Request) {
	r := a.Request(door)
	r.Begin(subject, bytes)
	r.Count(1, 0, 0)
	return context.WithValue(ctx, requestKey{}, r), r
}

type requestKey struct{}

// From returns the request that ctx belongs to, or nil.
func From(ctx context.Context) *Request {
	r, _ := ctx.Value(requestKey{}).(*Request)
	return r
}

// update runs change under the account's lock.
func (r *Request) update(change func(*Account)) {
	if r != nil {
		r.account.mu.Lock()
		change(r.account)
		r.account.mu.Unlock()
	}
}

// Begin counts bytes from the client, and starts the clock unless it is running.
func (r *Request) Begin(subject Subject, bytes int) {
	r.update(func(a *Account) {
		r.subject = subject
		a.doors[r.door].in += int64(bytes)
		if r.began == 0 {
			r.began, r.place, r.queued, r.locked, r.waitsFor = now(), len(a.running), 0, 0, ""
			r.queuedAt = r.began
			a.running = append(a.running, r)
		}
	})
}

// End stops the clock, if it is running.
func (r *Request) End() {
	var ended spell
	r.update(func(a *Account) {
		if r.began == 0 {
			return
		}
		a.lastUsed = now()
		a.doors[r.door].add(r, a.lastUsed)
		ended = spell{r.subject, a.lastUsed - r.began, r.queuedUntil(a.lastUsed), r.locked}
		r.began = 0
		a.strike(r)
		a.stir(ended.queued)
	})
	if ended.subject != nil && ended.took >= r.account.ledger.Slow {
		r.account.logSlow(r.door, ended)
	}
}

// strike takes a request out of running, and gives back the room that a burst of them took.
func (a *Account) strike(r *Request) {
	last := len(a.running) - 1
	a.running[last].place = r.place
	a.running[r.place] = a.running[last]
	a.running[last] = nil
	a.running = a.running[:last]
	if last == 0 && cap(a.running) > maxRunning {
		a.running = nil
	}
}

// Age returns how long the request has been running, or zero.
func (r *Request) Age() (age time.Duration) {
	r.update(func(*Account) {
		if r.began != 0 {
			age = now() - r.began
		}
	})
	return age
}

// Count adds to the door's requests, and to its bytes from and to the client.
func (r *Request) Count(requests, in, out int) {
	r.update(func(a *Account) {
		t := &a.doors[r.door]
		t.requests, t.in, t.out = t.requests+int64(requests), t.in+int64(in), t.out+int64(out)
	})
}

// Refuse counts a refusal. Doors call it before the client can hear of that, so the client's next look at its usage has it.
func (r *Request) Refuse(kind api.RefusalKind, code string) {
	r.update(func(a *Account) { a.refuse(api.Refusal{Door: r.door.String(), Kind: kind, Code: code}) })
}

// Queue counts the time until leave is called as spent in one of Tine's queues.
func (r *Request) Queue() (leave func()) {
	r.changeQueues(1)
	return func() { r.changeQueues(-1) }
}

func (r *Request) changeQueues(by int) {
	r.update(func(*Account) {
		at := now()
		r.queued, r.queuedAt = r.queuedUntil(at), at
		r.queues += by
	})
}

func (r *Request) queuedUntil(at instant) time.Duration {
	if r.queues == 0 {
		return r.queued
	}
	return r.queued + at - r.queuedAt
}

// Sample notes the type of event for which the request's server process was seen to wait, if any, and lets that stand
// for the period before. A request that is younger than the period is not the one that was looked at.
func (r *Request) Sample(waitsFor string, period time.Duration) {
	r.update(func(a *Account) {
		if r.began == 0 || now()-r.began < period {
			return
		}
		r.waitsFor = waitsFor
		if waitsFor == "Lock" {
			r.locked, a.locked = r.locked+period, a.locked+period
		}
	})
}

// Branch returns the name of the request's handle.
func (r *Request) Branch() string {
	if r == nil {
		return ""
	}
	return r.account.ledger.NameOf(r.account.handle)
}
