package branch

import (
	"errors"
	"fmt"
)

// Code classifies an error, the same on every wire.
type Code string

// Error is an error whose Code survives a trip between processes.
// errors.Is matches two Errors by Code.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
}

// The kinds of error that callers act on.
var (
	ErrInvalid     = &Error{"invalid", "invalid request"}
	ErrDenied      = &Error{"denied", "wrong credentials"}
	ErrNotFound    = &Error{"not_found", "not found"}
	ErrExists      = &Error{"exists", "already exists"}
	ErrDiscarded   = &Error{"discarded", "branch discarded"}
	ErrReadOnly    = &Error{"read_only", "a snapshot cannot be written; fork it first"}
	ErrLimit       = &Error{"limit", "over a limit"}
	ErrUnsupported = &Error{"unsupported", "not supported"}
	// ErrOvertaken refuses a merge that was to follow another directly, and would not.
	ErrOvertaken = &Error{"overtaken", "the target has taken another merge"}
	// ErrOwned refuses what a local mount of the branch is in the way of. Nothing was changed.
	ErrOwned = &Error{"owned", "a local mount owns the branch's files"}
	// ErrBusy means that nothing was changed, and the same request may succeed later.
	ErrBusy = &Error{"busy", "busy; try again"}
	// ErrUnavailable means that the outcome is unknown: retry with the same request id.
	ErrUnavailable = &Error{"unavailable", "unavailable; try again"}
	ErrInternal    = &Error{"internal", "internal error"}
)

func (e *Error) Error() string { return e.Message }

// Is reports whether target has the same Code.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Code == e.Code
}

// Withf returns an error of the same Code with a more helpful message.
func (e *Error) Withf(format string, args ...any) *Error {
	return &Error{e.Code, fmt.Sprintf(format, args...)}
}

// AsError prepares err for the wire: its whole message, and its Code if it has one.
func AsError(err error) *Error {
	kind := ErrInternal
	errors.As(err, &kind)
	return &Error{kind.Code, err.Error()}
}
