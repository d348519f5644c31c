package branch

import "time"

// OverloadError is the ErrBusy that refuses a fork because the cluster has all the rollouts that it can serve. Another node would say the same.
type OverloadError struct {
	RetryAfter time.Duration
}

func (e *OverloadError) Error() string { return e.Unwrap().Error() }

func (e *OverloadError) Unwrap() error {
	return ErrBusy.Withf("the cluster is overloaded, and takes new forks only as others finish; try again in %v", e.RetryAfter)
}
