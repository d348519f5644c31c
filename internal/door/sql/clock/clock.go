// Package clock reads the monotonic clock as an integer, which the door's
// watcher can load atomically while a session's goroutine changes it.
package clock

import (
	"sync/atomic"
	"time"
)

// Past is a deadline that has expired.
var Past = time.Now()

// An Instant is a reading of the clock. Zero is never.
type Instant int64

// Now reads the clock.
func Now() Instant { return Instant(time.Since(Past)) + 1 }

// Age is the time since i, and zero for never.
func (i Instant) Age() time.Duration {
	if i == 0 {
		return 0
	}
	return time.Duration(Now() - i)
}

// Time gives the same wall time for an instant at every call, and the zero time for never.
func (i Instant) Time() time.Time {
	if i == 0 {
		return time.Time{}
	}
	return Past.Add(time.Duration(i)).Round(time.Microsecond)
}

// A Mark is an Instant that several goroutines may use.
type Mark struct{ at atomic.Int64 }

// Start sets the mark to now.
func (m *Mark) Start() { m.Set(Now()) }

// Clear sets the mark to never.
func (m *Mark) Clear() { m.Set(0) }

// Set moves the mark.
func (m *Mark) Set(i Instant) { m.at.Store(int64(i)) }

// Get returns the mark.
func (m *Mark) Get() Instant { return Instant(m.at.Load()) }

// Age is the time since the mark, and zero for never.
func (m *Mark) Age() time.Duration { return m.Get().Age() }
