package syntax

import (
	"errors"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// Unsupported is the refusal of what a branch cannot do exactly.
func Unsupported(format string, args ...any) *pgconn.PgError {
	return sqlstate.Errorf(sqlstate.Unsupported, format+" is not supported in a branch", args...)
}

// Must gives up on an error.
func Must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Attempt runs fn, and returns the error with which it gave up.
func Attempt(fn func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case error:
			if known, ok := errors.AsType[*pgconn.PgError](cause); ok {
				cause = known
			}
			err = cause
		default:
			panic(cause)
		}
	}()
	fn()
	return nil
}
