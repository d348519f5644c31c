package sqldoor

import (
	"strings"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/rows/refusal"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

const sequenceLimit = "2200H"

// refusals tells Tine's errors from those that a client would have had from PostgreSQL too. They are raised in Go and in
// SQL alike, so they are known by what the client is told. Where both use a code, a part of the message decides. The first match stands.
// TestEveryErrorOfTinesIsCounted holds this list to the source.
var refusals = []struct {
	code, says string
	kind       api.RefusalKind
}{
	{sqlstate.Unsupported, "a branch", api.RefusalUnsupported},
	{sqlstate.Unsupported, "this branch", api.RefusalUnsupported},
	{sqlstate.Unsupported, "the branch's", api.RefusalUnsupported},
	{sqlstate.Unsupported, "the session has moved", api.RefusalUnsupported},
	{sqlstate.ReadOnly, "a snapshot", api.RefusalUnsupported},
	{sqlstate.ActiveTransaction, "behind a long statement", api.RefusalUnsupported},
	{sqlstate.Denied, "a branch", api.RefusalUnsupported},
	{sqlstate.Denied, "other branches", api.RefusalUnsupported},
	{sqlstate.Denied, "COPY to or from a file", api.RefusalUnsupported},
	{sqlstate.Denied, "a schema in search_path", api.RefusalUnsupported},
	{sqlstate.Denied, "belongs to no branch", api.RefusalFailure},
	{sqlstate.InvalidLogin, "credentials cannot open", api.RefusalUnsupported},
	{sqlstate.ProtocolViolation, "may hold at most", api.RefusalLimit},
	{sequenceLimit, "share of sequence", api.RefusalLimit},
	{sequenceLimit, "for branches", api.RefusalLimit},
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
	{sqlstate.Canceled, "node did not answer", api.RefusalFailure},
	{sqlstate.ReadOnly, "Tine is being detached", api.RefusalFailure},
	{sqlstate.UndefinedObject, "main has changed its operators", api.RefusalFailure},
	{sqlstate.Prerequisite, "reset or rebased", api.RefusalFailure},
	// Tine has many reasons to have a transaction repeated, and PostgreSQL only these.
	{sqlstate.Serialization, "due to concurrent update", ""},
	{sqlstate.Serialization, "due to concurrent delete", ""},
	{sqlstate.Serialization, "due to read/write dependencies", api.RefusalDoubtful}, // branches share the pages that it locks
	{sqlstate.Serialization, "", api.RefusalFailure},
	// These read the same whoever caused them. Tine takes locks and time of its own, makes index entries longer, and withholds rights.
	{"40P01", "", api.RefusalDoubtful}, // a deadlock
	{sqlstate.LockNotAvailable, "", api.RefusalDoubtful},
	{sqlstate.Canceled, "timeout", api.RefusalDoubtful},
	{sqlstate.TransactionTimeout, "", api.RefusalDoubtful},
	{"54", "", api.RefusalDoubtful}, // PostgreSQL's limits
	{sqlstate.Denied, "", api.RefusalDoubtful},
}

// codeAndMessage takes the start of an ErrorResponse's body.
func codeAndMessage(start []byte) (code, message string) {
	for field := range strings.SplitSeq(string(start), "\x00") {
		if value, ok := strings.CutPrefix(field, "C"); ok {
			code = value
		} else if value, ok := strings.CutPrefix(field, "M"); ok {
			message = value
		}
	}
	return code, message
}

// classify returns the kind and the code under which an error is counted, and no kind for one that is the client's own.
func classify(code, message string) (api.RefusalKind, string) {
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
