package filecache

import (
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
)

// beforeSleeping returns what time.Now gave that long ago, had the monotonic clock stood still since.
func beforeSleeping(slept time.Duration) time.Time {
	then := time.Now().Add(-slept)
	(*struct {
		wall      uint64
		monotonic time.Duration
	})(unsafe.Pointer(&then)).monotonic += slept
	return then
}

func TestATermEndsWhileItsMachineSleeps(t *testing.T) {
	var awake, slept term
	awake.end.Store(new(time.Now().Add(time.Minute)))
	require.Positive(t, awake.left())

	end := beforeSleeping(time.Hour).Add(time.Minute)
	require.Positive(t, time.Until(end), "the monotonic clock knows nothing of it")
	slept.end.Store(&end)
	require.Negative(t, slept.left())
}

// idleOwner asks its cache nothing, as when the kernel answers for a mount.
type idleOwner struct {
	Owner
	mu    *sync.Mutex
	ended chan struct{}
}

func (o idleOwner) Lock()                    { o.mu.Lock() }
func (o idleOwner) Unlock()                  { o.mu.Unlock() }
func (o idleOwner) LeaseEnded(time.Duration) { close(o.ended) }

func TestAnIdleOwnerHearsThatItsMachineHasSlept(t *testing.T) {
	owner, slept := idleOwner{mu: new(sync.Mutex), ended: make(chan struct{})}, &term{}
	slept.end.Store(new(beforeSleeping(time.Hour).Add(time.Minute)))
	c := &Cache{owner: owner, lease: lease{ended: true}}
	c.term.Store(slept)
	go new(Host).watchForWaking(t.Context(), &tenancy{caches: map[branch.ID]*Cache{1: c}})
	<-owner.ended
}
