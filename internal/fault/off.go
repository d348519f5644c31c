//go:build !faults

// Package fault names the steps at which a test can kill or stall a process,
// and the bugs that it can plant. Both exist only under the build tag "faults".
package fault

import "time"

// Point marks a step of a protocol.
func Point(string) {}

// Planted reports whether a test has planted the named bug.
func Planted(string) bool { return false }

// Wait returns the length of a wait that a test may shorten.
func Wait(_ string, usual time.Duration) time.Duration { return usual }
