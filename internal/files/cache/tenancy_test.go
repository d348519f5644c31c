package filecache

import (
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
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
