package session

// Main's SQL is not rewritten, so as a rule each of its commits needs a lookout (see durable.go), and each of its backends
// a wipe before it serves another client. But most of main's transactions are plain: they are only queries and writes that call
// nothing of the user's by name, in a database none of whose code, as the door has read it, can change a session or run inside a commit.
//
// Such a transaction proves, just before it commits, that the schema is still the one that the door read. It then needs neither.
// If the proof fails, the commit is flushed afterwards and the backend is wiped, as if a lookout had said nothing.

import (
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
)

// proofSQL gives the schema's stamp. An older snapshot could hide a change, and a serializable look would conflict with migrations.
// The door may have misread a text, so the server must find no temporary object, and lets go of any advisory lock as a wipe would.
var proofSQL = `CASE WHEN pg_catalog.current_setting('transaction_isolation') OPERATOR(pg_catalog.=) 'read committed'
	AND pg_catalog.current_setting('synchronous_commit') OPERATOR(pg_catalog.=) 'on'
	AND (pg_catalog.pg_my_temp_schema() OPERATOR(pg_catalog.=) 0 OR NOT EXISTS (SELECT FROM ONLY pg_catalog.pg_depend
		WHERE refclassid OPERATOR(pg_catalog.=) 'pg_catalog.pg_namespace'::pg_catalog.regclass AND refobjid OPERATOR(pg_catalog.=) pg_catalog.pg_my_temp_schema()))
	AND pg_catalog.pg_advisory_unlock_all() IS NOT NULL THEN (` + schemaStampSQL + `) ELSE '' END`

var proveSQL, lockAndProveSQL = "SELECT " + proofSQL, "SELECT " + proofSQL + ", " + strings.TrimPrefix(mainCommitLockSQL, "SELECT ")

// A backend that one client has had longStreak times in a row is likely to stay with it, and so to need no wipe.
const longStreak = 8

// plainness is what is known of all that a session has run on main's backend since it borrowed that.
type plainness struct {
	possible    bool // the backend was clean, and every statement since has been plain
	doubtful    bool // it was clean only by the same client's unproved statements, whose code may have gone since. That cannot reach a commit, but could another client.
	ran, proved int  // the number of those statements, and what that was at the last proof
}

func (n *plainness) isProved() bool {
	return n.possible && !n.doubtful && n.ran > 0 && n.proved == n.ran
}

// note precedes each call, even one that only prepares, since planning runs code too.
func (n *plainness) note(c *call) {
	const leavesState = sqltext.SetsLocal | sqltext.SetsSession | sqltext.Pins | sqltext.Holds | unnamedSettings
	switch st := c.statement; {
	case !n.possible:
	case st.Kind == sqltext.Begin:
		n.possible = !keepsSnapshot.MatchString(st.Text)
	case st.Kind.Controls():
	case st.Kind != sqltext.Query, st.Has(leavesState), c.plan.Opaque:
		n.possible = false
	default:
		n.ran++
	}
}

// mayProve reports whether a proof would settle that the transaction is plain, and is likely to succeed.
func (t *transaction) mayProve() bool {
	p, s := t.pipe, t.state
	switch {
	case !s.plainness.possible, p.backend == nil, s.mayNotWait(), fault.Slow("plain-main"):
	case t.defaultIsolation() != "read committed":
	case s.settings.values["role"] != "", slices.Contains(p.backend.Login.Given, "role"): // which may have no right to read the stamp
	default:
		_, code := p.home.functions.list(p.home)
		return code.isTidy() && code.schema == p.backend.JudgedBy
	}
	return false
}

// prove queues a statement that starts with proofSQL, and what is to be told whether the proof has succeeded.
func (t *transaction) prove(sql string, then func(proved bool)) {
	p, n := t.pipe, &t.state.plainness
	var said [][]string
	ran, want := n.ran, p.backend.JudgedBy
	p.ownInto(&said, sql)
	p.expect(reply{then: func() {
		stamp := said[0][0]
		if stamp == want {
			n.proved = ran
		} else if stamp != "" {
			p.home.functions.noticeSchema(stamp)
		}
		then(stamp == want)
	}})
}

// commitPlainly takes the commit lock, in place of that and the lookout.
func (t *transaction) commitPlainly() {
	t.prove(lockAndProveSQL, func(proved bool) { t.pipe.unconfirmed = !proved })
	t.durability.checked = true
}

// proveReads spares the backend's next client a wipe, after a transaction that is not known to have written.
func (t *transaction) proveReads() {
	if n := &t.state.plainness; n.proved != n.ran && !n.doubtful && t.mayProve() && t.pipe.backend.Streak <= longStreak {
		t.prove(proveSQL, func(bool) {})
	}
}
