package session

// A branch's transaction has some table locks of which the server knows nothing: those of a read that the door answered,
// of the reads before it parked, and of a write that found no row. These loose locks cost no trip. Instead, a TRUNCATE
// or LOCK asks every door for them: see tine_run.lock_tables, and journal/loose-locks.md.

import (
	"bytes"
	"encoding/json"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
)

// codeWanted is the notice of tine_run.lock_tables.
const codeWanted = "TN040"

// The modes of loose locks, as tine_run.lock_table numbers them.
const accessShare, rowExclusive = 1, 3

// TableLock is one mode of a table's lock.
type TableLock struct {
	Table int64 `json:"tbl"`
	Mode  int   `json:"mode"`
}

// Wanted describes the loose locks that would stand in a statement's way.
type Wanted struct {
	Asker    uint32
	Database branch.ID
	Locks    []TableLock
}

// loose is changed only by the session's goroutine, which therefore reads it without the mutex.
type loose struct {
	mu     sync.Mutex
	locks  []TableLock
	sent   int         // how many of them the backend has been told to take
	wanted atomic.Bool // another session waits for one
}

func (l *loose) add(lock TableLock) {
	if !slices.Contains(l.locks, lock) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.locks = append(l.locks, lock)
	}
}

// keep lets go of all but the first n.
func (l *loose) keep(n int) {
	if n < len(l.locks) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.locks, l.sent = l.locks[:n], min(l.sent, n)
	}
}

// Obstructs reports, to another goroutine, whether the session has such a lock. If so, it is asked to tell the server.
func (s *Session) Obstructs(w *Wanted) bool {
	p := &s.pipe
	if p.id == w.Asker || p.database != w.Database {
		return false
	}
	p.loose.mu.Lock()
	has := slices.ContainsFunc(p.loose.locks, func(lock TableLock) bool { return slices.Contains(w.Locks, lock) })
	p.loose.mu.Unlock()
	if has {
		p.loose.wanted.Store(true)
		p.client.nudge()
	}
	return has
}

// fasten has the backend take the loose locks too, so that the server sees who waits for whom, and finds deadlocks.
// They stay listed, since it may fail to get one, or lose it when a statement is run again.
func (p *pipe) fasten() {
	if l := &p.loose; l.sent < len(l.locks) && p.status == open {
		encoded, _ := json.Marshal(l.locks[l.sent:])
		p.own(rewrite.FastenSQL, strconv.FormatInt(int64(p.current.Load().Branch), 10), string(encoded))
		l.sent = len(l.locks)
	}
}

// fastenIfWanted serves a session that rests. One that has parked stays so, and is asked again.
func (p *pipe) fastenIfWanted() {
	if p.loose.wanted.Swap(false) && p.backend != nil {
		p.loose.sent = 0
		p.backend.AllowCancel(nil)
		p.fasten()
		if p.insist() {
			p.backend.AllowCancel(p)
		}
	}
}

// noteLocks precedes each call that is bound.
func (t *transaction) noteLocks(c *call) {
	switch c.statement.Kind {
	case sqltext.Commit, sqltext.Rollback:
		t.read = t.read[:0]
	case sqltext.RollbackTo, sqltext.Begin, sqltext.Set:
	default:
		t.pipe.fasten()
	}
	if t.begun == "" {
		return
	}
	for _, table := range c.plan.Tables() {
		if !slices.Contains(t.read, table.ID) {
			t.read = append(t.read, table.ID)
		}
	}
}

// noteOutcome follows a call's CommandComplete. A savepoint has fastened all that a rollback to it must keep.
func (p *pipe) noteOutcome(c *call, tag []byte) {
	switch c.statement.Kind {
	case sqltext.Commit, sqltext.Rollback, sqltext.RollbackTo:
		p.loose.keep(0)
	default:
		if len(c.plan.Targets) == 1 && !bytes.HasSuffix(tag, []byte(" 0\x00")) && (c.plan.Tag != "" || !bytes.HasPrefix(tag, []byte("SELECT"))) {
			return // the tag counts rows that it has written, and those have locked the table
		}
		for _, table := range c.plan.Targets {
			p.loose.add(TableLock{table, rowExclusive})
		}
	}
}

// hearWanted answers a codeWanted notice. Anybody can raise one, and it reaches only their own sessions and backend.
func (p *pipe) hearWanted(notice *pgproto3.ErrorResponse) {
	wanted := &Wanted{Asker: p.id, Database: p.database}
	if json.Unmarshal([]byte(notice.Detail), &wanted.Locks) != nil {
		return
	}
	ctx, done := p.waitContext()
	defer done()
	held, err := p.home.Census.Signal(ctx, Signal{Owner: p.owner, Wanted: wanted})
	// A node that has not answered may have one, so the statement waits and asks again.
	if err := p.branch.Reply(p.home.ctx, p.backend.PID, notice, strconv.FormatBool(held || err != nil)); err != nil {
		p.end(err)
	}
}
