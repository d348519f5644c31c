// Package pace keeps one branch's use of a node's file and S3 doors from slowing the others.
//
// Work is priced in time, and a branch gets a second's worth each second. Past that
// its requests wait, in order and evenly spaced, so that no queue builds up in front
// of what all branches share. A slow client
// blocks nobody, not even itself. Main is not paced, nor is a branch that has the node to itself.
package pace

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/usage"
)

// The prices. Together a branch's share comes to about half a core of the node.
const (
	Read    = 100 * time.Microsecond
	Write   = time.Millisecond      // a commit
	Changed = 20 * time.Microsecond // each further name in it
	Listed  = 4 * time.Microsecond  // each name
	Sent    = 4 * time.Nanosecond   // each byte that is read
	Stored  = 16 * time.Nanosecond  // each byte that is written
	credit  = 10 * time.Millisecond // that a branch may spend at once
	company = 5 * time.Second       // after another's last request, a branch is alone
)

const maxHeld = 24 << 20

var errBusy = branch.ErrBusy.Withf("the branch is using more than its share of the node; try again")

// Pacer is one node's account of its branches. The zero value is ready to use.
type Pacer struct {
	room room

	mu       sync.Mutex
	accounts map[branch.ID]*account
	pruned   time.Time
	last     branch.ID // to make a request
	lastAt   time.Time
	otherAt  time.Time // of the latest request by any branch but last
}

type account struct {
	queue chan struct{} // full while a request waits at its head
	users int
	held  int           // by them, in bytes
	paid  time.Time     // when all that it has spent will have been earned
	guess time.Duration // what the last call of Settle came to
}

// Spend waits until the branch has paid for its earlier work, and charges it for more.
func (p *Pacer) Spend(ctx context.Context, id branch.ID, cost time.Duration) error {
	return p.SpendHolding(ctx, id, cost, 0)
}

// SpendHolding is Spend for a request that has that many bytes of the door's memory. It returns
// ErrBusy at once if the branch's waiting requests already hold too much of it.
func (p *Pacer) SpendHolding(ctx context.Context, id branch.ID, cost time.Duration, bytes int) error {
	_, err := p.spend(ctx, id, bytes, func(*account) time.Duration { return cost })
	return err
}

// Estimate is Spend for a read whose cost beyond Read is known only afterwards, and is then
// passed to settle. Until then it is taken to be the same as the branch's last.
func (p *Pacer) Estimate(ctx context.Context, id branch.ID) (settle func(cost time.Duration), err error) {
	var guess time.Duration
	a, err := p.spend(ctx, id, 0, func(a *account) time.Duration {
		guess = a.guess
		return Read + guess
	})
	return func(cost time.Duration) {
		if a != nil {
			p.mu.Lock()
			defer p.mu.Unlock()
			a.paid, a.guess = a.paid.Add(cost-guess), cost
		}
	}, err
}

// spend returns a nil account if the branch is not paced.
func (p *Pacer) spend(ctx context.Context, id branch.ID, bytes int, cost func(*account) time.Duration) (*account, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	a := p.account(id)
	if a == nil {
		return nil, nil
	}
	if a.users > 0 || time.Until(a.paid) > credit {
		if err := p.await(ctx, a, bytes); err != nil {
			return nil, err
		}
	}
	if now := time.Now(); a.paid.Before(now) {
		a.paid = now
	}
	a.paid = a.paid.Add(cost(a))
	return a, nil
}

// await returns, locked again, once the caller is at the head of the queue and the account is in credit.
func (p *Pacer) await(ctx context.Context, a *account, bytes int) error {
	if bytes > 0 && a.held >= maxHeld {
		return errBusy
	}
	defer usage.From(ctx).Queue()()
	a.users, a.held = a.users+1, a.held+bytes
	defer func() { a.users, a.held = a.users-1, a.held-bytes }()
	p.mu.Unlock()
	select {
	case a.queue <- struct{}{}:
		defer func() { <-a.queue }()
	case <-ctx.Done():
	}
	for p.mu.Lock(); ctx.Err() == nil; p.mu.Lock() {
		debt := time.Until(a.paid) - credit
		if debt <= 0 {
			return nil
		}
		p.mu.Unlock()
		retry.Sleep(ctx, min(debt, credit)) // a settlement may lessen it
	}
	return errBusy
}

func (p *Pacer) account(id branch.ID) *account {
	now := time.Now()
	if id != p.last {
		p.last, p.otherAt = id, p.lastAt
	}
	p.lastAt = now
	if id == branch.Main || now.Sub(p.otherAt) > company {
		return nil
	}
	if now.Sub(p.pruned) > company {
		maps.DeleteFunc(p.accounts, func(_ branch.ID, a *account) bool { return a.users == 0 && a.paid.Before(p.pruned) })
		p.pruned = now
	}
	a := p.accounts[id]
	if a == nil {
		a = (&account{queue: make(chan struct{}, 1)})
		if p.accounts == nil {
			p.accounts = map[branch.ID]*account{}
		}
		p.accounts[id] = a
	}
	return a
}
