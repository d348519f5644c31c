package sqldoor

import (
	"strings"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/rows/refusal"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// refusals tells Tine's errors from those that a client would have had from PostgreSQL too. They are raised in Go and in
// SQL alike, so they are known by what the client is told. Where both use a code, a part of the message decides. The first match stands.
var refusals = []struct {
	code, says string
	kind       api.RefusalKind
}{
	{sqlstate.Unsupported, "a branch", api.RefusalUnsupported},
	{sqlstate.Denied, "in a branch", api.RefusalUnsupported},
	{sqlstate.TooManyConnections, "at its limit", api.RefusalLimit},
	{sqlstate.ConfigurationLimit, "", api.RefusalLimit},
	{sqlstate.OutOfMemory, "", api.RefusalLimit},
	{sqlstate.TooComplex, "statement is", api.RefusalLimit},
	{sqlstate.TooComplex, "a branch", api.RefusalLimit},
	{sqlstate.Canceled, "a branch's", api.RefusalLimit},
	{sqlstate.IdleTimeout, "a branch's", api.RefusalLimit},
	{sqlstate.TransactionTimeout, "a branch's", api.RefusalLimit},
	{"53", "", api.RefusalFailure}, // insufficient resources
	{"58", "", api.RefusalFailure}, // system errors
	{"XX", "", api.RefusalFailure}, // internal errors
	{sqlstate.ConnectionFailure, "", api.RefusalFailure},
	{sqlstate.OutcomeUnknown, "", api.RefusalFailure},
	{sqlstate.CannotConnectNow, "", api.RefusalFailure},
	{"57P02", "", api.RefusalFailure}, // the server has crashed
	{sqlstate.AdminShutdown, "", api.RefusalFailure},
	{sqlstate.Serialization, "generated views", api.RefusalFailure},
	{sqlstate.Serialization, "on main", api.RefusalFailure},
}

// classify takes the start of an ErrorResponse's body. It returns no kind for an error that is the client's own.
func classify(start []byte) (_ api.RefusalKind, code string) {
	var message string
	for field := range strings.SplitSeq(string(start), "\x00") {
		if value, ok := strings.CutPrefix(field, "C"); ok {
			code = value
		} else if value, ok := strings.CutPrefix(field, "M"); ok {
			message = value
		}
	}
	if code == sqlstate.Unsupported {
		if own := refusal.CodeOf(message); own != "" {
			return api.RefusalUnsupported, own
		}
	}
	for _, r := range refusals {
		if strings.HasPrefix(code, r.code) && strings.Contains(message, r.says) {
			return r.kind, code
		}
	}
	return "", code
}
