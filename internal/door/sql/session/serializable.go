package session

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// serial is what the door knows of a branch's SERIALIZABLE transaction.
//
// Just before such a transaction takes its snapshot, the door lowers it to
// REPEATABLE READ, and just before it commits, has it certified: see
// runtime_serial.sql. Certifying writes, so the client's part runs in a
// subtransaction, whose end lifts any READ ONLY.
type serial struct {
	server     string // the server's default level
	suspected  bool   // the session has spoken of SERIALIZABLE, and so must be asked
	decided    bool   // the transaction's level can no longer change
	lowered    string // READ ONLY or READ WRITE, if it is serializable
	deferrable bool
	started    bool // see startSerial
}

var (
	namesSerializable = lazy.Compile(`(?i)serializable`)
	setsTransaction   = lazy.Compile(`(?i)transaction`)
)

func (s *serial) forget() { s.decided, s.lowered, s.started = false, "", false }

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
	p.ownInto(&shown, "SHOW transaction_deferrable")
	if !p.drain() {
		return
	}
	if shown[0][0] != "serializable" {
		s.decided = st.Kind != sqltext.Set
		return
	}
	t.relevel("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ WRITE")
	s.decided, s.lowered = true, map[string]string{"on": "READ ONLY", "off": "READ WRITE"}[shown[1][0]]
	s.deferrable = shown[1][0] == "on" && shown[2][0] == "on"
	for _, sql := range []string{"SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ WRITE", rewrite.NoteReadsSQL, `SAVEPOINT "tine serial"`, "SET TRANSACTION " + s.lowered} {
		p.own(sql)
		t.prologue.add(step{sql: sql, lowers: true})
	}
}

// startSerial precedes the call that takes a serializable transaction's snapshot.
// A DEFERRABLE one waits there for those that may write, and begins again until its snapshot can show no anomaly.
func (t *transaction) startSerial(c *call) {
	p, s, st := t.pipe, &t.serial, c.statement
	if s.lowered == "" || s.started || p.status != open || takesNoSnapshot(st.Kind) || st.Locks {
		return
	}
	s.started = true
	id := int64(p.current.Load().Branch)
	if s.lowered == "READ WRITE" && !p.watches {
		p.own(rewrite.JoinSerialSQL, strconv.FormatInt(id, 10))
	}
	for safe := !s.deferrable; !safe; {
		t.bindContext()
		snapshot := p.query(rewrite.DeferSQL)
		if snapshot == nil {
			return
		}
		if err := p.home.Store.Pool().QueryRow(p.home.ctx, rewrite.IsSafeSQL, id, snapshot[0][0]).Scan(&safe); err != nil {
			p.fail(err)
		} else if !safe && t.prologue.bytes > maxPrologue {
			p.fail(errLongPrologue)
		} else if !safe {
			t.beginAgain(t.prologue.locks())
		}
	}
}

var errCommitsSerially = sqlstate.Hinted(sqlstate.Errorf(sqlstate.Unsupported, "ending a SERIALIZABLE transaction inside a procedure or block is not supported in a branch"),
	"Set default_transaction_isolation to REPEATABLE READ for that call.")

// explainCommit follows a call before which the client had begun nothing. If that could not end its transaction, it was for the block that lowerIsolation opened.
func (t *transaction) explainCommit(c *call) {
	if p := t.pipe; p.failure != nil && p.culprit == c && p.failure.Code == "2D000" && t.serial.lowered != "" && c.plan != nil && c.plan.Commits {
		p.failure = response("ERROR", errCommitsSerially)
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
		t.serial.started = t.serial.started && t.serial.deferrable // a writer may have lost its lock
	case st.Has(sqltext.Chains):
		t.pipe.own("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE, " + lowered)
	}
}
