package session

// On PostgreSQL, LOCK TABLE takes no snapshot. So a transaction above READ COMMITTED that begins with it sees all that was
// committed while it waited. In a branch it is a call of a function, which does take one.
//
// A transaction's prologue is all before its first query: settings, savepoints and table locks. If that has locked a table,
// the door begins the transaction again just before the next lock or query, and repeats the prologue. The backend's
// session holds the locks in between, so nobody else gets them. A snapshot that has missed nothing is kept.

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// maxPrologue bounds the bytes that are kept of one.
const maxPrologue = 1 << 20

// shortSearch is a number of versions. See lockedInTime.
const shortSearch = 10_000

var errLongPrologue = sqlstate.Hinted(sqlstate.Errorf(sqlstate.TooComplex, "a branch's transaction has too many settings, savepoints and locks before its first query"),
	"Lock the tables in one statement, and make a query next.")

// prologue changes only as replies come, so that a statement which the server skips changes nothing.
type prologue struct {
	over  bool
	stale bool // a LOCK has taken the backend's snapshot
	steps []step
	bytes int
}

// A step is a statement to repeat, or else the locks to take again.
type step struct {
	sql    string
	binds  bool // it needs the context
	nests  bool // it makes a savepoint
	lowers bool // see lowerIsolation
	locks  []rewrite.TableLock
}

func (l *prologue) add(s step) {
	l.bytes += 64 + len(s.sql) + 16*len(s.locks)
	last := len(l.steps) - 1
	switch {
	case l.over || l.bytes > maxPrologue:
	case s.locks != nil && last >= 0 && l.steps[last].locks != nil:
		l.steps[last].locks = slices.Concat(l.steps[last].locks, s.locks)
	default:
		l.steps = append(l.steps, s)
	}
}

func (l *prologue) locks() (locks []rewrite.TableLock) {
	for _, s := range l.steps {
		locks = append(locks, s.locks...)
	}
	return locks
}

func takesNoSnapshot(kind sqltext.Kind) bool {
	return kind.Controls() || kind == sqltext.Set || kind == sqltext.Listen || kind == sqltext.Notify
}

// beginStep precedes each attempt at a call.
func (t *transaction) beginStep(c *call) {
	l := &t.prologue
	switch {
	case t.pipe.branch == nil, takesNoSnapshot(c.statement.Kind):
	case c.plan.Takes != nil:
		t.pipe.expect(reply{then: func() { l.stale = !l.over }})
	default:
		t.pipe.expect(reply{then: func() { *l = prologue{over: true} }})
	}
}

// endStep follows a call's Execute.
func (t *transaction) endStep(c *call) {
	l, plan := &t.prologue, c.plan
	switch kind := c.statement.Kind; {
	case t.pipe.branch == nil, kind == sqltext.Begin, plan.SQL == "":
	case kind == sqltext.Commit, kind == sqltext.Rollback:
		t.pipe.expect(reply{then: func() { *l = prologue{} }})
	case len(plan.Takes) > 0:
		t.pipe.expect(reply{then: func() { l.add(step{locks: plan.Takes}) }})
	case takesNoSnapshot(kind):
		t.pipe.expect(reply{then: func() { l.add(step{sql: plan.SQL, binds: plan.NeedsContext, nests: kind == sqltext.Savepoint}) }})
	}
}

// renew precedes the planning of each call in a branch.
func (t *transaction) renew(c *call) {
	p, l := t.pipe, &t.prologue
	if c.statement.Kind == sqltext.Set && c.values != nil && l.stale {
		if _, early := transactionModes(c.statement.Text); early {
			c.done = t.relevel(c.statement.Text)
		}
	}
	if !l.stale || takesNoSnapshot(c.statement.Kind) || !p.drain() || !l.stale || p.status != open {
		return
	}
	level := p.query("SHOW transaction_isolation")
	if level == nil {
		return
	} else if strings.HasPrefix(level[0][0], "read ") {
		if !c.statement.Locks { // or the level may yet be raised
			*l = prologue{over: true}
		}
		return
	}
	locks := l.locks()
	switch err := p.branch.CheckLocked(p.home.ctx, locks); {
	case err != nil:
		p.fail(err)
	case l.bytes > maxPrologue:
		p.fail(errLongPrologue)
	case t.lockedInTime(c): // beginning again would move the server's clock
		l.stale = false
	case !p.failed():
		t.beginAgain(locks)
		l.stale = false
	}
}

// lockedInTime reports whether the snapshot still shows all of the branch. A lock may guard other tables than its own.
// Any later statement may read the clock, but only a session that is known to is worth a long search.
func (t *transaction) lockedInTime(c *call) (inTime bool) {
	p, budget := t.pipe, int64(shortSearch)
	if t.runsClock || c.namesClock() || t.state.scopeHasTemp {
		budget = math.MaxInt64
	}
	t.bindContext()
	snapshot := p.query(rewrite.PromptSnapshotSQL)
	if len(snapshot) == 0 {
		return false
	}
	tables, current, err := p.branch.AllTables(p.home.ctx)
	if current {
		err = p.home.Store.Pool().QueryRow(p.home.ctx, rewrite.HasAllWritesSQL, int64(p.current.Load().Branch), tables, snapshot[0][0], budget, snapshot[0][1]).Scan(&inTime)
	}
	if err != nil {
		p.fail(err)
	}
	return inTime
}

// beginAgain ends the session if it fails, and closes the backend, which may hold the locks still.
func (t *transaction) beginAgain(locks []rewrite.TableLock) {
	p := t.pipe
	id := strconv.FormatInt(int64(p.current.Load().Branch), 10)
	p.backend.AllowCancel(nil)
	t.began.ask(p)
	tables, modes := rewrite.LockArgs(locks)
	if hoisted := p.query(rewrite.HoistSQL, id, tables, modes); hoisted != nil {
		p.own("ROLLBACK AND CHAIN")
		t.bound, t.looked = "", false
		for _, s := range t.prologue.steps {
			if s.binds {
				t.bindContext()
			}
			if s.locks == nil {
				p.own(s.sql)
			} else {
				tables, modes := rewrite.LockArgs(s.locks)
				p.own(rewrite.RetakeSQL, id, tables, modes, hoisted[0][0])
			}
			t.bound = "" // a step may roll back to a savepoint
		}
		p.own(rewrite.UnhoistSQL, hoisted[0][0])
		t.began.move()
	}
	if !p.drain() {
		p.synced = false
		p.end(p.why())
		return
	}
	p.backend.AllowCancel(p)
}
