package s3

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/s3wire"
	"github.com/tinedb/tine/internal/branch"
)

const (
	// A body is held a piece at a time, and each piece in two buffers.
	pieceBytes, pieceCopies = 1 << 20, 2
	callBytes               = 96 << 10
	admissionWait           = 5 * time.Second
)

// admission bounds the memory of the bodies in progress. A branch gets half
// of it at most, so that its slow clients cannot keep the other branches out.
type admission struct {
	all   *semaphore.Weighted
	share int64

	mu       sync.Mutex
	branches map[branch.ID]*allowance
}

type allowance struct {
	*semaphore.Weighted
	users int
}

func newAdmission(memory int64) *admission {
	return &admission{all: semaphore.NewWeighted(memory), share: memory / 2, branches: map[branch.ID]*allowance{}}
}

// admit waits a while for room for a body, whose size is negative if unknown.
func (a *admission) admit(ctx context.Context, id branch.ID, size int64) (leave func(), err error) {
	if size < 0 || size > pieceBytes {
		size = pieceBytes
	}
	return a.take(ctx, id, callBytes+pieceCopies*size, fault.Wait("admission", admissionWait))
}

// take waits for room for so many bytes.
func (a *admission) take(ctx context.Context, id branch.ID, bytes int64, wait time.Duration) (leave func(), err error) {
	weight, own := min(bytes, a.share), a.use(id, 1)
	if acquire(ctx, own.Weighted, weight, wait) {
		if acquire(ctx, a.all, weight, wait) {
			return func() { a.all.Release(weight); own.Release(weight); a.use(id, -1) }, nil
		}
		own.Release(weight)
	}
	a.use(id, -1)
	return nil, s3wire.SlowDown.Withf("this node has too many transfers in progress; try again, or on another node")
}

func (a *admission) use(id branch.ID, n int) *allowance {
	a.mu.Lock()
	defer a.mu.Unlock()
	own := a.branches[id]
	if own == nil {
		own = &allowance{Weighted: semaphore.NewWeighted(a.share)}
		a.branches[id] = own
	}
	own.users += n
	if own.users == 0 {
		delete(a.branches, id)
	}
	return own
}

func acquire(ctx context.Context, room *semaphore.Weighted, weight int64, wait time.Duration) bool {
	if room.TryAcquire(weight) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	return room.Acquire(ctx, weight) == nil
}
