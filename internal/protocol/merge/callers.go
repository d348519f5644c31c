package merge

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/manifest"
)

// A caller that hangs up may repeat its request, so its attempt goes on for a while, and for as long as repeats follow it.
// But it may also have been interrupted on purpose, so nothing lands until somebody is waiting again.

const (
	// linger is how long an attempt goes on after anybody last waited for it.
	linger = 3 * time.Second
	// longestLinger bounds that for a long merge into a branch, which has more to lose, and holds up nobody but that branch's writers.
	// A caller that tries each node in turn may spend as long at a silent one as it did at the first, and at two.
	longestLinger = 15 * time.Second
	// followInterval is how often a repeat tells the coordinator that it is waiting.
	followInterval = 100 * time.Millisecond
)

const followingMethod rpc.Method[string, struct{}] = "merge.following"

// callers is those who wait for one attempt.
type callers struct {
	first    context.Context
	attempt  context.Context
	followed chan struct{} // a repeat is waiting
	patient  atomic.Bool   // it is a merge into a branch
	present  chan struct{} // can be received from only at a moment when somebody is
}

// outlive returns the callers of an attempt that ends when they have all gone, or at giveUp.
func (m *Merger) outlive(first context.Context) (c *callers, giveUp func()) {
	c = &callers{first: first, followed: make(chan struct{}), present: make(chan struct{})}
	c.attempt, giveUp = context.WithCancel(context.WithoutCancel(first))
	began := time.Now()
	context.AfterFunc(first, func() {
		defer giveUp()
		// A node that has lost a store may never finish, and a repeat does better to start afresh on another.
		for last := time.Now(); c.attempt.Err() == nil && time.Since(last) < c.linger(last.Sub(began)) && m.TakesCalls(); {
			select {
			case <-c.followed:
				last = time.Now()
				select {
				case c.present <- struct{}{}:
				default:
				}
			case <-time.After(followInterval):
			}
		}
	})
	return c, giveUp
}

// linger returns how long the attempt goes on, if it had run for some time when anybody last waited for it.
func (c *callers) linger(age time.Duration) time.Duration {
	if !c.patient.Load() {
		return linger
	}
	return min(linger+2*age, longestLinger)
}

// await returns once somebody is waiting for the attempt.
func (c *callers) await() error {
	if c.first.Err() == nil {
		return nil
	}
	select {
	case <-c.present:
		return nil
	case <-c.attempt.Done():
		return errInterrupted
	}
}

func (m *Merger) isFollowed(_ context.Context, attempt *string) (*struct{}, error) {
	if c, ok := m.running.Load(*attempt); ok {
		select {
		case c.(*callers).followed <- struct{}{}:
		default:
		}
	}
	return &struct{}{}, nil
}

// unlessRepeated returns a context for cutting a merge's sides, which ends with errInterrupted if the request has an attempt or an outcome already.
// Copying a source can take longer than a caller waits. A repeat that did so first would never come to follow, and every attempt would be given up.
// Most cuts are done before the manifest is asked.
func (m *Merger) unlessRepeated(ctx context.Context, request *manifest.Request) (cutting context.Context, stop func()) {
	cutting, end := context.WithCancelCause(ctx)
	asking := time.AfterFunc(followInterval, func() {
		if request == nil {
			return
		}
		if _, err := m.Manifest.Do(cutting, manifest.Command{Request: request}); err == nil {
			end(errInterrupted)
		}
	})
	return cutting, func() { asking.Stop(); end(nil) }
}

// keepFollowing tells an attempt's coordinator that a repeat is waiting, until ctx ends.
func (m *Merger) keepFollowing(ctx context.Context, record *manifest.Merge) {
	for again := true; again; again = retry.Sleep(ctx, followInterval) {
		if client := m.Host.Client(consensus.NodeName(record.Coordinator)); client != nil {
			telling, cancel := context.WithTimeout(ctx, silence)
			_, _ = followingMethod.Call(telling, client, &record.Attempt) // recovery ends the merge of one that is silent
			cancel()
		}
	}
}
