package session

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tinedb/tine/internal/door/sql/pool"
)

// maxShed bounds the locks of a session that rests without a backend. One with more keeps it.
const maxShed = 64

// locks moves a branch's advisory locks between its backend and the keeper, hand
// over hand: see tine_run.shadow. Whenever the session runs a statement they are on its
// own backend, so the server counts them, and finds deadlocks, as it would anybody's.
type locks struct {
	pipe    *pipe
	account *pool.Account
	shed    []shedLock
}

type shedLock struct {
	pool.Lock
	times string
}

func (l shedLock) args() []string {
	return []string{strconv.FormatInt(l.Key, 10), strconv.FormatBool(l.Exclusive)}
}

// hear takes in a codeLocking notice. c may be nil.
func (l *locks) hear(c *call, notice *pgproto3.ErrorResponse) {
	var lock pool.Lock
	var times int
	_, err := fmt.Sscan(notice.Message, &lock.Key, &lock.Exclusive, &times)
	if c == nil || err != nil || !strings.HasPrefix(notice.Where, "PL/pgSQL function tine_run.note_lock(") { // anybody can raise a notice
		return
	}
	if c.locked == nil {
		c.locked = map[pool.Lock]int{}
	}
	c.locked[lock] += times
	if c.locked[lock] == 0 {
		delete(c.locked, lock)
	}
}

// restore undoes what an attempt at a call has done to the session's locks, which no rollback does.
func (l *locks) restore(c *call) {
	p := l.pipe
	if len(c.locked) == 0 {
		return
	}
	alone := p.betweenTransactions()
	for lock, times := range c.locked {
		p.own("SELECT tine_run.advisory_undo($1, $2, $3)", append(shedLock{Lock: lock}.args(), strconv.Itoa(times))...)
	}
	c.locked = nil
	if alone {
		p.finish()
	}
}

// leave runs between transactions, and reports whether the backend is left with no lock.
func (l *locks) leave() bool {
	p := l.pipe
	if !p.locked {
		return true
	}
	rows := p.query(heldLocksSQL)
	if p.failed() || len(rows) > maxShed {
		p.recover()
		return false
	}
	held := make([]pool.Lock, len(rows))
	for i, row := range rows {
		held[i].Key, _ = strconv.ParseInt(row[0], 10, 64)
		held[i].Exclusive = row[1] == "t"
	}
	if len(held) > 0 && !l.handOver(held) {
		return false
	}
	p.locked = false
	return true
}

func (l *locks) handOver(held []pool.Lock) bool {
	p := l.pipe
	kept, err := l.account.Hold(held)
	if err != nil {
		p.end(err)
	}
	if !kept {
		return false
	}
	p.shown.rest(held)
	var times [][]string
	shed := make([]shedLock, len(held))
	for i, lock := range held {
		shed[i].Lock = lock
		p.ownInto(&times, "SELECT tine_run.advisory_shed($1, $2)", shed[i].args()...)
	}
	if !p.insist() {
		return false
	}
	for i := range shed {
		shed[i].times = times[i][0]
	}
	l.shed = shed
	return true
}

// retake brings the locks back to a fresh backend.
func (l *locks) retake() {
	p := l.pipe
	if len(l.shed) == 0 {
		return
	}
	p.own("SELECT pg_catalog.set_config('statement_timeout', '0', true)") // a sharer may have to wait out another's turn in the queue
	for _, lock := range l.shed {
		p.own("SELECT tine_run.advisory_retake($1, $2, $3)", append(lock.args(), lock.times)...)
	}
	p.locked, l.shed = true, nil
	if !p.insist() {
		return
	}
	p.shown.rest(nil)
	if err := l.account.Release(); err != nil {
		p.end(err)
	}
}
