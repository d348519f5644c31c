//go:build !faults

package fault

import "time"

// Point marks a step of a protocol.
func Point(string) {}

// Planted reports whether a test has planted the named bug.
func Planted(string) bool { return false }

// Slow reports whether a test has turned off the named fast path.
func Slow(string) bool { return false }

// Wait returns the length of a wait that a test may shorten.
func Wait(_ string, usual time.Duration) time.Duration { return usual }

// Environ returns the variables by which a test arms faults, for the processes that this one starts.
func Environ() []string { return nil }

// Threshold returns the usual one.
func Threshold[N int | int64](usual, _ N) N { return usual }
