package sqldoor

import (
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/door/metric"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// The states of a transaction, as ReadyForQuery spells them.
const (
	idle    = 'I'
	open    = 'T'
	aborted = 'E'
)

// transaction describes the backend as it will be if all that is queued
// succeeds. That is exact enough: after a failure nothing more is queued until
// Sync, which reads the true status.
type transaction struct {
	status byte
	// implicit says that the door opened the block, to stand for the implicit
	// transaction of a multi-statement query or a pipeline.
	implicit bool
	closing  bool // what is being queued is part of a COMMIT
	wrote    bool
	bound    string // the branch's token, once the backend has it
	opening  string // the BEGIN, until another statement follows it
	looked   bool   // a statement has checked the branch's schema

	culprit  *call  // whose failure is unreported
	withheld []byte // a simple query's last CommandComplete, which must follow the commit
	answered int64  // where the last ReadyForQuery ended in the client's stream
}

func (s *session) betweenTransactions() bool {
	return s.status == idle && (s.backend == nil || s.backend.synced)
}

func (s *session) openImplicit() {
	if s.status == idle {
		fresh := s.betweenTransactions()
		s.own("BEGIN")
		s.expect(reply{undo: func() { s.implicit = false }})
		s.status, s.implicit = open, true
		if fresh {
			s.opening = "BEGIN"
		}
	}
}

func (s *session) bindContext() {
	if s.branch != nil && s.bound != s.branch.Token && s.status != aborted {
		s.own(rewrite.BindSQL, s.branch.Token)
		s.bound = s.branch.Token
	}
}

func (s *session) beforeExecute(c *call) {
	st := c.statement
	if s.implicit && st.Kind.Controls() {
		s.drain()
		switch {
		case s.failed, st.Kind == sqltext.Begin:
		case st.Kind == sqltext.Savepoint, st.Kind == sqltext.RollbackTo, st.Has(sqltext.Chains):
			s.fail(sqlstate.Errorf(sqlstate.NoTransaction, "this statement can only be used in transaction blocks"))
		default:
			s.client.Send((*pgproto3.NoticeResponse)(response("WARNING", sqlstate.Errorf(sqlstate.NoTransaction, "there is no transaction in progress"))))
		}
	}
	if st.Kind == sqltext.Commit {
		s.beforeCommit()
	}
	if c.plan.Writes || st.Has(sqltext.ReadsDrawn) {
		s.claimSequences(st)
	}
	if st.Has(sqltext.ReadsDrawn) {
		s.restoreDrawn()
	}
}

// beforeCommit makes sure that what follows commits only in a live branch, and
// only together with a standby.
func (s *session) beforeCommit() {
	if s.certify(); !s.wrote || s.status == aborted || s.failed {
		return
	}
	s.closing = s.status == open
	if s.branch != nil && s.status == open {
		s.own(rewrite.CommitSQL, s.branch.Token)
	}
	if s.touched || s.unsettled || s.pinned || s.settings.hidesWarnings {
		s.own(forceDurabilitySQL)
	}
	s.own(commitLockSQL)
	s.closing = false
	fault.Point("sql.commit")
}

func (s *session) afterExecute(c *call) {
	st := c.statement
	if s.openSince.Load() == 0 {
		s.openSince.Store(int64(now()))
	}
	switch st.Kind {
	case sqltext.Begin:
		if c.opens {
			s.opening = st.Text
		}
		s.status = open
	case sqltext.RollbackTo:
		s.status, s.bound, s.looked = open, "", false
		s.afterControl(st)
	case sqltext.Commit, sqltext.Rollback:
		s.status, s.wrote, s.bound, s.looked = idle, false, "", false
		if st.Has(sqltext.Chains) {
			s.status = open
		}
		s.afterControl(st)
	default:
		s.wrote = s.wrote || c.plan.Writes
	}
	if st.Kind == sqltext.Copy || st.Kind.Controls() && s.implicit || st.Kind == sqltext.Commit && !c.last {
		s.drain()
		s.implicit = s.implicit && (s.failed || !st.Kind.Controls())
	}
	if s.branch != nil && c.plan.Writes && (st.Has(sqltext.Draws) || st.Kind == sqltext.Query && !st.Has(sqltext.Writes)) {
		s.saveDrawn(c)
	}
	s.noteState(c)
}

// queueSync ends the batch, and with it any implicit transaction.
func (s *session) queueSync() {
	b := s.backend
	if b == nil || b.synced || s.ended != nil {
		return
	}
	if s.implicit || s.status == idle {
		s.beforeCommit()
	}
	if s.implicit {
		s.own("COMMIT")
	}
	b.Put('S', nil)
	s.expect(reply{to: 'S'})
}

// finish syncs the backend on the door's own account, and reports whether all went well.
func (s *session) finish() bool {
	if b := s.backend; b != nil && !b.synced && s.ended == nil {
		b.Put('S', nil)
		s.expect(reply{to: 'S'})
	}
	s.drain()
	return !s.failed
}

// sync answers the client's Sync, and gives the backend up if it can.
func (s *session) sync() {
	s.queueSync()
	s.drain()
	if s.ended != nil {
		return
	}
	if !s.failed {
		s.client.Raw(s.withheld)
	}
	s.report()
	s.failed = false
	if s.implicit && s.status != idle {
		s.own("ROLLBACK")
		if !s.finish() {
			s.end(errLost())
		}
	}
	s.implicit = false
	if s.status == idle {
		s.settle()
	}
	if s.ended != nil {
		return
	}
	if s.backend != nil {
		s.allowCancel(true)
	}
	s.client.Put('Z', []byte{s.status})
	metric.SQLQuery.Since(s.asked)
	s.asked = time.Time{}
	s.answered = s.client.Position()
	s.flush()
}

// settle runs between transactions.
func (s *session) settle() {
	s.wrote, s.bound, s.opening, s.looked, s.portals = false, "", "", false, nil
	s.openSince.Store(0)
	s.forgetIsolation()
	if s.backend == nil {
		return
	}
	fit := true
	if s.touched {
		s.allowCancel(false)
		fit = s.unbind()
		fit = s.capture() && fit
	} else if s.unsettled {
		s.unsettled, s.scopeStale, s.scope.SearchPath = false, false, s.settings.searchPath()
	}
	if !s.pinned && s.ended == nil {
		s.release(fit)
	}
}
