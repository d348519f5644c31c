// Package expiry tells how much is left of a right that lasts until a deadline.
package expiry

import "time"

// Left returns the time until a deadline that came from time.Now, by whichever clock gives less. The monotonic clock
// stops while a machine is suspended, and the wall clock can be set back, but a lease must end in either case.
func Left(deadline time.Time) time.Duration {
	now := time.Now()
	return min(deadline.Sub(now), deadline.Round(0).Sub(now.Round(0)))
}
