// Package sqlstate names the errors of PostgreSQL's that Tine raises or looks for.
package sqlstate

import (
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"
)

// The codes, in order.
const (
	NotRevoked          = "01006"
	NotGranted          = "01007"
	ConnectionFailure   = "08006"
	OutcomeUnknown      = "08007"
	ProtocolViolation   = "08P01"
	Unsupported         = "0A000"
	ForeignKeyViolation = "23503"
	UniqueViolation     = "23505"
	ExclusionViolation  = "23P01"
	ActiveTransaction   = "25001"
	ReadOnly            = "25006"
	NoTransaction       = "25P01"
	IdleTimeout         = "25P03"
	TransactionTimeout  = "25P04"
	UnknownStatement    = "26000"
	InvalidLogin        = "28000"
	WrongPassword       = "28P01"
	DependentObjects    = "2BP01"
	UnknownDatabase     = "3D000"
	UndefinedSchema     = "3F000"
	Serialization       = "40001"
	Denied              = "42501"
	Syntax              = "42601"
	AmbiguousColumn     = "42702"
	UndefinedColumn     = "42703"
	UndefinedObject     = "42704"
	WrongObject         = "42809"
	UndefinedFunction   = "42883"
	GeneratedAlways     = "428C9"
	UndefinedTable      = "42P01"
	UnknownParameter    = "42P02"
	DuplicateDatabase   = "42P04"
	DuplicateStatement  = "42P05"
	DuplicateSchema     = "42P06"
	InvalidReference    = "42P10"
	InvalidDefinition   = "42P17"
	OutOfMemory         = "53200"
	TooManyConnections  = "53300"
	ConfigurationLimit  = "53400"
	TooComplex          = "54001"
	Prerequisite        = "55000"
	InUse               = "55006"
	LockNotAvailable    = "55P03"
	Canceled            = "57014"
	AdminShutdown       = "57P01"
	CannotConnectNow    = "57P03"
	Internal            = "XX000"
)

// Errorf returns an error for a client.
func Errorf(code, format string, args ...any) *pgconn.PgError {
	return &pgconn.PgError{Code: code, Message: fmt.Sprintf(format, args...)}
}

// Of returns the code of an error from the server, or "".
func Of(err error) string {
	if pgErr, ok := errors.AsType[*pgconn.PgError](err); ok {
		return pgErr.Code
	}
	return ""
}

// Hinted gives err a hint.
func Hinted(err *pgconn.PgError, hint string) *pgconn.PgError {
	err.Hint = hint
	return err
}
