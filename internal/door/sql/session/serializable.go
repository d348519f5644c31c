package session

import (
	"cmp"
	"strings"

	"github.com/tinedb/tine/internal/base/lazy"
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
	namesSerializable = lazy.Compile(`(?i)serializable`)
	setsTransaction   = lazy.Compile(`(?i)transaction`)
)

func (s *serial) forget() { s.decided, s.lowered = false, "" }

func (t *transaction) defaultIsolation() string {
	return cmp.Or(t.state.settings.isolation, t.serial.server)
}

// lowerIsolation precedes every call in a branch.
func (t *transaction) lowerIsolation(c *call) {
	p, s, st := t.pipe, &t.serial, c.statement
	if st.Kind == sqltext.Begin || st.Kind == sqltext.Set || st.Has(sqltext.SetsLocal) {
		s.suspected = s.suspected || namesSerializable.MatchString(st.Text)
	}
	byDefault := strings.EqualFold(t.defaultIsolation(), "serializable")
	switch {
	case !byDefault && (!s.suspected || p.status == idle), s.decided, p.status == aborted, p.failed():
		return
	case p.status == idle && c.last && st.Kind != sqltext.Query && !st.Has(sqltext.Draws): // it may need to be outside a block
		return
	case st.Kind.Controls() && (st.Kind != sqltext.Savepoint || p.status == idle), st.Kind == sqltext.DiscardAll:
		return
	case st.Kind == sqltext.Set && (p.status == idle || setsTransaction.MatchString(st.Text)):
		return
	}
	var shown [][]string
	t.openImplicit()
	p.ownInto(&shown, "SHOW transaction_isolation")
	p.ownInto(&shown, "SHOW transaction_read_only")
	if !p.drain() {
		return
	}
	if shown[0][0] != "serializable" {
		s.decided = st.Kind != sqltext.Set
		return
	}
	s.decided, s.lowered = true, map[string]string{"on": "READ ONLY", "off": "READ WRITE"}[shown[1][0]]
	for _, sql := range []string{"SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ WRITE", rewrite.NoteReadsSQL, `SAVEPOINT "tine serial"`, "SET TRANSACTION " + s.lowered} {
		p.own(sql)
		t.prologue.add(step{sql: sql})
	}
}

// certify fails the commit that follows, if it would break serializability.
func (t *transaction) certify() {
	p := t.pipe
	if t.serial.lowered == "" || p.status != open || p.failed() {
		return
	}
	p.own(`RELEASE "tine serial"`)
	t.bindContext()
	p.own(rewrite.CertifySQL)
}

// afterControl follows a statement that ends a transaction or part of one.
func (t *transaction) afterControl(st *statement) {
	lowered := t.serial.lowered
	if st.Kind != sqltext.RollbackTo {
		t.serial.forget()
	}
	switch {
	case lowered == "":
	case st.Kind == sqltext.RollbackTo:
		t.pipe.own(rewrite.NoteAllReadSQL)
	case st.Has(sqltext.Chains):
		t.pipe.own("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE, " + lowered)
	}
}
