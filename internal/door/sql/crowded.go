package sqldoor

import "github.com/jackc/pgx/v5/pgproto3"

// Crowded is what PostgreSQL sends a client for which it has no room.
func Crowded() []byte {
	refusal, _ := (&pgproto3.ErrorResponse{Severity: "FATAL", Code: "53300", Message: "sorry, too many clients already"}).Encode(nil)
	return refusal
}
