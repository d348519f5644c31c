package sqldoor

import (
	"cmp"
	"regexp"
	"strings"

	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
)

// serial is what the door knows of a branch's SERIALIZABLE transaction.
//
// Just before such a transaction takes its snapshot, the door lowers it to
// REPEATABLE READ, and just before it commits, has it certified: see
// runtime_serial.sql. Certifying writes, so the client's part runs in a
// subtransaction, whose end lifts any READ ONLY.
type serial struct {
	server    string // the server's default level
	suspected bool   // the session has spoken of SERIALIZABLE, and so must be asked
	decided   bool   // the transaction's level can no longer change
	lowered   string // READ ONLY or READ WRITE, if it is serializable
}

var (
	namesSerializable = regexp.MustCompile(`(?i)serializable`)
	setsTransaction   = regexp.MustCompile(`(?i)transaction`)
)

// lowerIsolation precedes every call in a branch.
func (s *session) lowerIsolation(c *call) {
	st := c.statement
	if st.Kind == sqltext.Begin || st.Kind == sqltext.Set || st.Has(sqltext.SetsLocal) {
		s.serial.suspected = s.serial.suspected || namesSerializable.MatchString(st.Text)
	}
	byDefault := strings.EqualFold(cmp.Or(s.settings.values["default_transaction_isolation"], s.serial.server), "serializable")
	switch {
	case !byDefault && (!s.serial.suspected || s.status == idle), s.serial.decided, s.status == aborted, s.failed:
		return
	case s.status == idle && c.last && st.Kind != sqltext.Query && !st.Has(sqltext.Draws): // it may need to be outside a block
		return
	case st.Kind.Controls() && (st.Kind != sqltext.Savepoint || s.status == idle), st.Kind == sqltext.DiscardAll:
		return
	case st.Kind == sqltext.Set && (s.status == idle || setsTransaction.MatchString(st.Text)):
		return
	}
	var shown [][]string
	s.openImplicit()
	s.ownInto(&shown, "SHOW transaction_isolation")
	s.ownInto(&shown, "SHOW transaction_read_only")
	if s.drain(); s.failed {
		return
	}
	if shown[0][0] != "serializable" {
		s.serial.decided = st.Kind != sqltext.Set
		return
	}
	s.serial.decided, s.serial.lowered = true, map[string]string{"on": "READ ONLY", "off": "READ WRITE"}[shown[1][0]]
	s.own("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ WRITE")
	s.own(rewrite.NoteReadsSQL)
	s.own(`SAVEPOINT "tine serial"`)
	s.own("SET TRANSACTION " + s.serial.lowered)
}

// certify fails the commit that follows, if it would break serializability.
func (s *session) certify() {
	if s.serial.lowered == "" || s.status != open || s.failed {
		return
	}
	s.closing = true
	s.own(`RELEASE "tine serial"`)
	s.bindContext()
	s.own(rewrite.CertifySQL)
	s.closing = false
}

// afterControl follows a statement that ends a transaction or part of one.
func (s *session) afterControl(st *statement) {
	switch lowered := s.serial.lowered; {
	case st.Kind != sqltext.RollbackTo:
		if s.forgetIsolation(); lowered != "" && st.Has(sqltext.Chains) {
			s.own("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE, " + lowered)
		}
	case lowered != "":
		s.own(rewrite.NoteAllReadSQL)
	}
}

func (s *session) forgetIsolation() { s.serial.decided, s.serial.lowered = false, "" }
