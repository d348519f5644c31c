package api

import (
	"time"

	"github.com/tinedb/tine/internal/branch"
)

// OverloadError refuses a fork, and says when to ask again. Its code is busy.
type OverloadError = branch.OverloadError

// Failure is the body of a reply that is no success.
type Failure struct {
	Error
	RetryAfter int `json:"retry_after,omitempty"` // in seconds; only for an OverloadError
}

// Err returns the error that it stands for.
func (f Failure) Err() error {
	if f.RetryAfter > 0 {
		return &OverloadError{RetryAfter: time.Duration(f.RetryAfter) * time.Second}
	}
	return &f.Error
}
