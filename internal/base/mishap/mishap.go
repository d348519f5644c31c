// Package mishap keeps a panic in one client's work from ending the process.
//
// It is for the goroutines that serve clients. One that applies a replicated log must not use it: having
// skipped part of an entry, it would differ from its peers.
package mishap

import (
	"log/slog"
	"runtime/debug"

	"github.com/tinedb/tine/internal/branch"
)

// Contain runs work. If that panics it logs the stack, and returns an error that leaves the outcome open.
func Contain(work func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("a client's work failed", "panic", cause, "stack", string(debug.Stack()))
			err = branch.ErrInternal.Withf("a bug in Tine ended this work, and the node's log has the details: %v", cause)
		}
	}()
	return work()
}

// Run is Contain for work that returns nothing.
func Run(work func()) error {
	return Contain(func() error {
		work()
		return nil
	})
}

// Value is Contain for work that returns a value.
func Value[T any](work func() (T, error)) (value T, err error) {
	err = Contain(func() (err error) {
		value, err = work()
		return err
	})
	return value, err
}
