// Package contain keeps a panic in one mount's work from ending the process, which serves many.
package contain

import (
	"log/slog"
	"runtime/debug"
)

// Panic must be deferred. If its goroutine panics, it reports that and calls end.
func Panic(end func()) {
	if cause := recover(); cause != nil {
		Report(cause)
		end()
	}
}

// Report logs a panic that the caller has just recovered from.
func Report(cause any) {
	slog.Error("a mount has met a bug in Tine, and ends", "panic", cause, "stack", string(debug.Stack()))
}

// Guard returns work with Panic deferred, to be run in a goroutine of its own.
func Guard(end, work func()) func() {
	return func() {
		defer Panic(end)
		work()
	}
}
